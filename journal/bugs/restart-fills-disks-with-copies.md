# Each restart of a cluster added copies

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** Eight hosts started one after another. Disks that were 60% full filled, and every run was refused.

**Cause.** Each host that started fetched whatever had fewer than three copies among the hosts that answered just then.

**Fix.** Only the hosts that the run's order names take a missing copy, so all repairs agree. For its first 5 minutes, until every peer has answered, a host makes copies only on the first two of those, which a save gives one anyway. Choosing those two by disk failed: the disks of hosts that have not started are unknown, so the first to start were always chosen, and 144 copies became 174. Deleting extra copies was rejected: two hosts that each count on the other's would lose both.

**Cost.** If a host of four or more stays away after a restart, third copies wait for up to 5 minutes.

**Test.** `Replicator.HostsThatStartOneByOneDoNotMultiplyTheCopies`.
