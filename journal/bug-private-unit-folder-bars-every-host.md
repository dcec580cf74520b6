# The systemd unit's private folder barred every other cluster

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Once the unit had run on a machine, an ordinary user's `cluster up` said of any new host that it had its runs in `/var/lib/skein`.

**Cause.** A folder that the user may not look into was taken to hold a store of that name.

**Fix.** The unit's cluster file decides: only a host with the name and port of one in it is barred. With no such file, only a store that can be seen bars a host. The refusal says `may have` where it cannot look, and how to start anyway.

**Test.** `tests/unit/cluster/host/whereabouts_test.cc`.
