# `skein runs` skipped restored runs with no word

**Found by** a model, in an independent check of the store.

**How it showed.** It exited 0 and said nothing of a removed run in a backup on a cluster's host, or of any run that `tar` had left over three folders deep. The manual then says to delete the folders.

**Cause.** The warning for a removed run went only to the host's log. The search stopped at three folders.

**Fix.** A host lists the tombstone of such a run among the objects that it could not restore, and `skein runs` names the run for as long as the backup is there. The search goes to any depth. It follows links only in the first three levels, because they may lead in a circle. A limit of twelve folders came first, but it still skipped deeper runs with no word.

**Tests.** `test_a_removed_run_in_a_hosts_backup_is_named_until_that_is_deleted`, in `tests/system/test_refused_access.py`, and those in `tests/system/test_deep_backups.py`.
