# A run that was about to be refused kept hosts from stopping

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** With a shell loop of `skein run` going, `cluster down` exited 5 and left hosts up, in 8 tries of 12.

**Cause.** [The fix for another version's hosts](bug-down-cuts-old-hosts-save.md) had a host decline to stop while any client held it. A client takes its hold before its run is refused.

**Fix.** A host does not decline while runs are barred. Whoever bars them has already waited for every client.

**Test.** `test_runs_that_are_being_refused_keep_no_host_up` in `tests/system/test_cluster_down.py`.
