# Varying the default rate did nothing under a trace of rates

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** `--vary terminal.up_rate` gave equal arms, with no warning, if the only dish had such a trace.

**Cause.** Only the keys of an endpoint or a link were checked against its trace.

**Fix.** That of [varied-default-that-nothing-takes](varied-default-that-nothing-takes.md) covers it.

**Test.** `IdleSettings.ATraceOfRatesCannotUndoADefaultRate`.
