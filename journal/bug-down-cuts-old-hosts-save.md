# `cluster down` stopped another version's hosts before their run was saved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** An operator repeated the new `cluster down` until a run on old hosts had ended. It exited 0, but the run's client said `not saved` and had no files. The run got its result at the next `up`.

**Cause.** Across versions only three messages are shared, and none says that a client is waiting. A host agreed to stop as soon as its run had ended.

**Fix.** A host itself declines to stop while a run's client needs it, whichever version asks.

**Limit.** Hosts of 0.3.1 and before cannot be made to decline, and those of 0.3.0 do not even know of their clients. So the upgrade step is to let every `skein run` return first. Nothing is lost either way.

**Test.** `test_hosts_of_another_version_are_not_stopped_while_a_client_needs_them` in `tests/system/test_cluster_changes.py`.
