# A varied rate was accepted under a trace that starts at 1 ms

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** Two values of `--set endpoints.a.up_rate` gave the same packets, with no refusal.

**Cause.** Since [a link keeps its own rate until the first row](trace-first-row-holds-from-zero.md), the key held for 1 ms.

**Fix.** A trace that starts within 100 ms counts as giving the value throughout.

**Test.** `IdleSettings.ATraceCannotUndoARateThatIsSet`.
