# `check` measured too little memory

**Found by** a model, while [comparing `check` with runs](../timing-the-engine.md#check-rehearses-the-run).

**How it showed.** Runs took 10 to 17% more than `check` had measured. By the time of the fix, Halyard at scale 0.2 took 667 MB where `check` said 616.

**Cause.** The mappings of a run's host and of a rehearsal's were compared. Only the run's has the recorder's queue, of 32 MiB. The estimate has that among a process's fixed bytes, which the measurement replaces.

**Fix.** It is added to the measurement. At scales 0.05 and 0.2, `check` now says 590 and 653 MB, and the runs take 605 and 667. Offline at 0.1 it says 521, for 528. Mainsail was not run again.

**Test.** `test_measured_memory_has_the_queue_of_records` in `tests/system/test_memory_as_checked.py`.

`Fit.AddsToAWeighedHostOnlyWhatItsRehearsalEndedTooSoonFor` asked for the old sum. It now asks for the new one, with the same limits.
