# A host's `data` could not be the user's own folder in one of root's

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** `cluster up` could not open the log beside it.

**Cause.** The log, the process id and the cluster's mark always went in the folder above.

**Fix.** If the user may not write there, they go inside, as `host.log`, `host.pid` and `host.cluster`.

**Test.** `test_a_hosts_data_may_be_the_users_folder_in_one_of_roots` in `tests/system/test_store_without_root.py`.
