# A loop of ping read an outage as a pause

**Found by** a model, in a test of the new reader.

**How it showed.** The link was down for 8 s of 23. A loop in which ping waited its default 10 s for a reply replayed with 3% lost. One that printed `connect: Network is unreachable` replayed with 1%.

**Cause.** A lost probe stood for one step, however long its run took, and ping's errors were skipped.

**Fix.** A run with no reply, or with that error, is lost for the time that it took, up to a round of the loop and 10 s.

**Test.** `PingProbes.ARunWithNoReplyIsAnOutageForAsLongAsItTook`.

**Cost.** The error goes to standard error, so a log has it only with `2>&1`.
