# New keys got the data folders of another cluster that had been deleted

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** Two clusters in one folder had used the same machines and ports in turn. With both sets of keys gone, the first one's new keys got the second one's runs.

**Cause.** The same address and port counted as certain, so neither the file's name nor a tie was looked at.

**Fix.** The folder of the file with the same name comes first, and a tie is refused.

**Test.** `test_new_keys_get_the_folders_of_their_own_file_of_two_at_one_port` in `tests/system/test_rebuilt_cluster.py`.
