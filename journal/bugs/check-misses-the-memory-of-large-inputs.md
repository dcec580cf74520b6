# `check` left out the memory of many events, and of reading a trace

**Found by** a model, in a check of runs at their limits.

**How it showed.** With 200,000 events it said 76 MB for 546. For a day's trace it said 1.03 GB for 4.83, when it could not rehearse.

**Cause.** It counted nothing for events, and two copies of a file.

**Fix.** An event counts as 2,400 B, and each row of the longest trace as 400 B. Both were measured.

**Test.** `test_many_events_are_foreseen`. The figure for traces has none: a test of it passed before the fix too, since `check` rehearses such a scenario when it can.

**Cost.** None.
