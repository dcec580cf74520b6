# Records were lost when all of a cluster's disks filled

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Three hosts of `cluster up` shared a disk, and an application filled it 2 s into a run of 10 s. The result was `incomplete`, with 249 of the 870 delivered packets. The same run without a cluster had them all.

**Cause.** Only a host with no mirrors set space aside for its last records. The others relied on mirrors, whose disks were full too.

**Fix.** Every host sets space aside, and frees it when its applications have ended. A cluster's host that has no output waits at most 250 ms for that, so that a frozen disk does not hold up its last records.

**Cost.** Up to 8 MiB on each host during a run.

**Limit.** As without a cluster, what waits in memory must fit in the space that was set aside. On a cluster, mirrors and copies share that space.

**Test.** `test_disks_that_all_fill_lose_no_record`. The tests' `fill_disk` now takes the space that was set aside too, so that their disks still stay full to the end.
