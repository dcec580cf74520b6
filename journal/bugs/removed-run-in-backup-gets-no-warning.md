# A removed run in a backup was skipped with no word

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The manual's commands did not restore it, and nothing said why.

**Cause.** Only a run that lay directly in `runs/` got the warning.

**Fix.** One in a backup's folder gets it too.

**Test.** `test_a_removed_run_in_a_backups_folder_is_named`, in `tests/system/test_last_and_restores.py`.
