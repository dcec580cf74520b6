# Two clusters that got new keys swapped their stores

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two clusters shared machines, at different ports. Both files were made again as they had been, and `cluster up` exited 0 for each. Each cluster then served the other's results, and had none of its own.

**Cause.** [Carrying over](bug-new-cluster-file-hides-results.md) took the first folder that fitted in any way, from the newest file. A newer file's namesake beat an older file's host at the same address and port.

**Fix.** Every earlier folder is ranked: the same address and port, then the same machine and port, then the same name. Of equals, one whose file had the same name wins. If two still tie, `up` names both and starts no host there.

**Test.** `test_over_ssh_two_clusters_with_new_keys_each_keep_their_own_results` and `test_over_ssh_a_host_that_may_replace_either_of_two_is_refused` in `tests/system/test_new_cluster_file.py`.
