# A host with a full disk left the file without handing over its last packets

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** It had been killed in a run. `cluster up` stopped it and exited 0, and its endpoints' last packets had no row.

**Cause.** Its applications' files went to other hosts, but its last entries were only tried on its own disk.

**Fix.** They go to other hosts too.

**Test.** `test_a_host_that_returns_on_a_full_disk_hands_over_its_last_packets` in `tests/system/test_dropped_hosts.py`.
