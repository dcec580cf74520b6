# An edit of `listen` had no effect

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** `cluster up` exited 0, and the host still listened on every interface.

**Cause.** Only names, addresses and ports were compared with what a host was started with.

**Fix.** A host now reports its whole file. `listen` and the hosts' order restart it. A new `data` is refused until the folder has been moved.

**Test.** `test_a_host_goes_where_the_file_says_with_its_results`, in `tests/system/test_edited_cluster_file.py`.
