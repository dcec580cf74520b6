# A traced link's queue depends on the run's `duration`

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** A trace had 2 Mbit/s for 10 s, and ended on 200. The same early packets waited up to 0.5 s in a run of 10 s, and 4.5 s in one of 100 s.

**Cause.** A queue that is given as a time is sized at the trace's mean, in which the last row counts to the run's end.

**Fix.** None yet. To leave that row out brings back [an earlier bug](../queues-under-traces-and-changes.md), and no third rule was tried.

**Test.** `test_a_traced_links_queue_is_the_same_in_a_longer_run`, which is expected to fail.
