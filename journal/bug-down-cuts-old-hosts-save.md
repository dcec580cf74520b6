# `cluster down` stopped another version's hosts before their run was saved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** An operator repeated the new `cluster down` until a run on old hosts had ended. It exited 0, but the run's client said `not saved` and had no files. The run got its result at the next `up`.

**Cause.** Across versions only three messages are shared, and none says that a client is waiting. A host agreed to stop as soon as its run had ended.

**Fix.** A host itself declines to stop while a run's client needs it, whichever version asks.

Hosts of 0.3.1 cannot be made to decline, but their status names the runs whose clients hold them. So `cluster down` reserves such a host, reads the start of its status, and leaves it running if that names a run.

**Limit.** Hosts of 0.3.0 and before do not know of their clients. So the upgrade step is still to let every `skein run` return first. Nothing is lost either way.

**Test.** `test_hosts_of_another_version_are_not_stopped_while_a_client_needs_them` and `test_a_host_of_the_last_release_is_not_stopped_while_a_client_needs_it` in `tests/system/test_cluster_changes.py`. The second has a stand-in for the old host.

**Cost.** The client knows the first five fields of protocol 6's status.
