# A link lost its own delay before its trace gave one

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** With `access_delay` of 20 ms and no traced delay until 5 s, packets took 8 ms and not 28. The result blamed the routes for being slower than the trace.

**Cause.** A trace of delays sets the link's delay and jitter to 0 for the whole run, and the stand-in was 0 too.

**Fix.** The trace keeps the link's settings, and the link adds them, with the same draws, until a delay is measured. Making `access_delay` itself depend on time was rejected: ten callers take it as a constant, some as a bound on lookahead. So it counts in `jitter_ns`, as a traced delay does.

**Test.** `test_a_link_has_its_own_delay_until_a_trace_gives_one`, which compares each packet with a link that has no trace.
