# A traced link's queue depends on the run's `duration`

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** A trace had 2 Mbit/s for 10 s, and ended on 200. The same early packets waited up to 0.5 s in a run of 10 s, and 4.5 s in one of 100 s.

**Cause.** A queue that is given as a time is sized at the trace's mean, in which the last row counts to the run's end.

**Fix.** From scenario format 10, the mean ends at the last row. From the first epoch that starts at or after that row, the row's own rate sizes the queue, as an event's rate does. A last rate of 0 leaves the mean in force, and a mean of 0 gives way to the last rate. Earlier formats keep their sizes, with a warning.

No one size could do. Leaving the last row out brings back [the 50 ms queue that held 5 s](../queues-under-traces-and-changes.md), and so does counting it for one step. The lesser of the mean and the last rate would let a log's last sample size the whole run's queue.

**Test.** `tests/system/test_traced_queues.py`.
