# An upgrade started empty twins of systemd hosts on loopback

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Hosts of 0.3.0 ran from the unit, with loopback addresses. The new `cluster down` and `up` both exited 0, and no run was listed.

**Cause.** Those hosts leave no note of their folder, and the unit's folder was never looked at for a host on loopback, lest it bar every trial cluster's `h0`.

**Fix.** A host on loopback is barred too, if [the unit's cluster file](bug-private-unit-folder-bars-every-host.md) has its name and port.

**Limit.** The check's script gave the unit's command by hand, with no file in `/etc/skein`. Such a host of 0.3.0 still leaves no trace, and must be started by hand again.

**Test.** `tests/unit/cluster/host/whereabouts_test.cc`.
