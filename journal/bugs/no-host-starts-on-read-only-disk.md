# No host could be started on a read-only disk

**Found by** a model, in an independent check of the store.

**How it showed.** A cluster on one machine was stopped, and its disk was mounted read-only. `cluster up` failed, so no saved result could be fetched.

**Cause.** Starting a host opened its log and `host.lock` for writing. `cluster down` also had to delete the file with its process id.

**Fix.** On a read-only disk the log is kept in memory. The host takes a shared lock, which needs no writing, and refuses to start if another process has one too. A file of a process id that cannot be deleted is left.

**Cost.** Such a host's log ends with it. Two hosts that start in one read-only folder at the same instant may both refuse.

**Test.** `test_hosts_start_on_a_read_only_disk_and_give_their_results`, in `tests/system/test_refused_access.py`.
