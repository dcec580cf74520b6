# A restore lost a later revision's files with no word

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The host had no room for one object. `runs` listed the run as saved, so the backup looked safe to delete.

**Cause.** A listing checked only the first revision's parts.

**Fix.** It names any part that the latest lacks too.

**Test.** `test_a_restore_that_lacks_a_later_revisions_files_says_so`, in `tests/system/test_failing_disk.py`.
