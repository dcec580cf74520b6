# A second cluster still took the first one's data folders

**Found by** a model, in an independent check of [the first fix](second-cluster-takes-first-ones-folders.md).

**How it showed.** The second cluster's `rm last` removed the first one's run. Either its folder had begun as a copy of the first one's, which was then renamed, or the first one's keys lay in a subfolder.

**Cause.** A hidden note says which keys a folder has had. A copy had it too, and took the keys for removed once their absolute path led nowhere. And only keys that lay directly in the folder counted as still there.

**Fix.** The note has the identity of its folder, which a rename keeps and a copy lacks. It shows a replacement only in that very folder. Keys count as still there if a note or any cluster file of the folder leads to them.

**Cost.** If the keys are replaced in a copy that no `up` or `down` has used, its hosts start empty. `up` says where the earlier folders are.

**Test.** `test_over_ssh_a_second_cluster_is_told_from_the_first_wherever_its_keys_are` in `tests/system/test_new_cluster_file.py`.
