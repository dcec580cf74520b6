# Before a trace's first delay, a ground link took 0.13 ms too long

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** A packet took 2.795 ms, and 2.664 ms without the trace.

**Cause.** The link's own 2 ms came on top of the least delay that any link has. The test allowed 0.2 ms.

**Fix.** From scenario format 10, the 2 ms include it.

**Test.** `test_a_ground_link_has_its_own_delay_until_a_trace_gives_one`, which now allows nothing.
