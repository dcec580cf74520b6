# `last` passed over a run whose disk had turned read-only

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** `fetch last` gave the run before, with exit status 0.

**Cause.** The later run's part could not be sealed, so the run looked like one that was refused.

**Fix.** `last` refuses, and names both runs, if a later one has unsealed streams. Those are read only once the disk can be written again.

**Test.** `test_last_does_not_pass_over_a_run_whose_disk_turned_read_only` in `tests/system/test_rebuilt_cluster.py`.
