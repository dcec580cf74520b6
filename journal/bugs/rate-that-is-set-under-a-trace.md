# `--set` of a dish's rate did nothing under a trace

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `up_rate` was accepted, and the trace gave every packet's rate. A sweep over it compared equal arms.

**Cause.** The setting is read, since it holds until a trace's first rate.

**Fix.** It is refused if the file's trace has a rate from its first row. In the file itself it stays allowed, as a default that a trace replaces.

**Test.** `IdleSettings.ATraceCannotUndoARateThatIsSet`.
