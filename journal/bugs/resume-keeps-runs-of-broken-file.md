# Runs that an edit had broken were not done again

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** They stood as failures of the mended script.

**Cause.** Failed runs were not held to their files at all, so that they would not block a mended one.

**Fix.** A failed run that had other files is done again, and still blocks nothing.

**Test.** `test_a_run_that_failed_with_other_files_is_done_again`, in `tests/system/test_sweep_truth.py`.
