# A run that `skein event` changed counted in its sweep

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** One arm had an outage that the other lacked, and nothing said so.

**Cause.** The sweep never looked at the log of changes.

**Fix.** Such a run does not count, and is done again on resuming. So it is with one in which `skein exec` ran a program.

**Test.** `test_a_run_that_was_changed_by_hand_does_not_count`, in `tests/system/test_sweep_truth.py`. It replaces one that asked for such a run to be kept.
