# `rm last` failed after it had removed the run

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** Root had made the run. `rm last` said "Permission denied", and the same command as root then took the run before.

**Cause.** The tombstone was written, and the error in deleting the files was reported as the removal's.

**Fix.** The removal succeeds, with a warning that the files remain. Whoever next opens the store and may delete them does so.

**Test.** `test_rm_of_a_run_by_root_does_not_say_that_it_failed` in `tests/system/test_store_without_root.py`.
