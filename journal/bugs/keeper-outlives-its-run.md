# A killed host's keeper could outlive `skein run`

**Found by.** CI.

**How it showed.** `test_a_killed_host_process_shows_without_a_cluster` once found a process left after the command had returned. It did not say which, and 24 more runs passed.

**Cause.** [The ring's keeper writes a dead host's last entries](killed-host-last-packets-have-no-row.md) under a lock, for which the client waits. It gave the lock up before it closed its ring and exited. No release had this.

**Fix.** The lock lasts until the process ends.

**Test.** `tests/system/test_keepers_end.py`, which failed 18 times of 18 before, and none after.
