# Large sends are cut by the kernel again

**Problem.** [The edge read TCP's large sends uncut](a-packets-misses.md), where it was steered and had root. A frame that the ring or a veth loses is known only from the kernel's counters, which count frames.
So a lost send got one row, and not one for each segment. With a full ring, three sends of 30 segments left 3 rows where 90 were due. The run was `degraded` either way, but its count of packets was wrong.

| option | |
|---|---|
| Work the segments out from the veth's count of bytes | Only a bound, since any send may end with a short segment. A refused frame has no count of bytes at all |
| An ingress queue at the hub's end, which counts segments | It needs two modules, and never sees a frame that the veth refuses |
| An eBPF filter on each `eth0` that sums `gso_segs` | Exact for both losses, it seems, and for root only. Not built |
| **Let the kernel cut them, as 0.5.1 did** | Chosen. A frame is then a packet everywhere, and root takes the same path as any user |

## What it costs

The two took turns on a 32-core EPYC guest with `bench/downloads.py`, seeds 1 to 3. The hypervisor took much, and more from the runs that the kernel cut, so only the time of all the cores is a fair comparison.

| | uncut | cut by the kernel |
|---|---|---|
| 76 downloads with `--cores 0-15`, for 8 s: all cores, µs a packet | 21.3, 21.3, 20.4 | 25.3, 24.0, 24.7 |
| skein's threads, µs | 9.5, 9.7, 9.2 | 9.7, 9.6, 9.8 |
| Late, % (stolen, s) | 2.9 (5.2), 4.4 (4.2), 0.25 (1.5) | 9.9 (10.7), 5.3 (6.6), 9.0 (8.7) |
| 100 downloads: thousand packets a second | 1,222, 1,415, 1,449 | 1,241, 1,377, 1,315 |
| Late, % (stolen, s) | 47 (11.9), 23 (6.5), 4.1 (3.9) | 39 (13.9), 18 (10.0), 26 (10.7) |
| Eight on four cores, twice a seed for 5 s: all cores, µs | 24.9 to 26.2 | 24.5 to 27.4 |
| skein's threads, µs | 8.1 to 10.0 | 6.9 to 9.1 |
| `valid` | 4 of 6 | 5 of 6, and one `usable` |

So a small machine loses nothing. On a large one a packet costs the applications' cores 3 to 4 µs more, and 16 of them are nearly full at 1.1 million a second. The eBPF count is the way to get that back.

**Wrong guess.** That one row for a lost send could stand as a note in the manual. It was known when the path was built.

**Tests.** `EdgeTest.EachSegmentOfALargeSendThatAFullRingLosesHasARow` failed before, with 3 rows. Two tests of the removed path went with it. That of large sends through a stall stays, and now runs for any user.
