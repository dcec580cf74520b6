# A takeover passed on no removals if any host had moved on

**Found by** a model, reading the fixes to `cluster up`.

**How it showed.** Two hosts left a cluster file at once. One had the only tombstone of a run, and the other had already joined another cluster. The run came back.

**Cause.** The tombstones of a host that has moved on are another cluster's, and must not be taken. One flag said so for all the hosts that left.

**Fix.** The hosts that have not moved on hand over first, with their tombstones.

**Test.** `test_a_removal_is_taken_over_though_another_host_has_moved_on` in `tests/system/test_dropped_hosts.py`.
