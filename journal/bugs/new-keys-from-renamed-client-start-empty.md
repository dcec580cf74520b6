# New keys from a renamed machine or folder started every host empty

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** The manual's steps for new keys were taken for a second cluster.

**Cause.** [That fix](second-cluster-takes-first-ones-folders.md) went by the client's host name and the folder's path, and both can change.

**Fix.** `up` and `down` leave a note of the keys beside the file. Keys that such a note names, and that are gone from their place, have been replaced.

**Test.** `test_over_ssh_results_carry_over_to_new_keys_in_a_folder_that_was_renamed`, in `tests/system/test_new_cluster_file.py`.
