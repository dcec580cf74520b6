# Runs that an edit had broken were not done again

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** They stood as failures of the mended script.

**Cause.** Failed runs were not held to their files at all, so that they would not block a mended one.

**Fix.** A failed run that had other files is done again, and still blocks nothing.

**Test.** `test_a_run_that_failed_with_other_files_is_done_again`, in `tests/system/test_sweep_truth.py`.

Two tests asked for the bug. `test_a_failed_application_is_shown_and_only_redo_tries_it_again` now mends by a file that is ignored, and `test_a_failing_program_may_be_mended_and_is_then_watched` expects both runs to be done.
