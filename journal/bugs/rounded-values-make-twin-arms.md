# Two times that round alike ran as two arms

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `--vary events.0.at=5.01s,5.09s` compared one scenario with itself.

**Cause.** A run's name took in the note of how its events were rounded, which [another fix](live-event-merges-with-planned-one.md) had added. No release had this.

**Fix.** The name leaves that note out.

**Test.** `test_times_that_are_rounded_alike_make_no_two_arms`, in `tests/system/test_sweep.py`.
