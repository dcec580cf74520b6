# Hosts that left the file did not hand over their open mirrors

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** The machine of a one-host run died silently, and its holders were then replaced. `cluster up` exited 0, and the run's records were gone from the cluster.

**Cause.** No connection had closed, so the mirrors were still being written. A takeover sees only sealed objects.

**Fix.** A takeover first has every host seal all its mirrors. Runs are barred then.

**Test.** `test_holders_that_leave_the_file_hand_over_the_mirrors_of_a_silent_host` in `tests/system/test_lost_holders.py`.
