# Speed with slack

**Problem.** [Eight guests](where-the-time-goes.md) with slack carried a third of their limit. Their workers waited for other hosts for a quarter of the time, and for each other for a sixth. A packet also took 390 ns, where it takes 260 on a guest alone.

## Where the time went

Sixteen cores of an EPYC guest that was otherwise busy, so the runs had real-time priority. Halyard at scale 2 for 3 s, with constant parking and nothing else changed. Figures are nanoseconds of a forwarding thread for each packet, by `perf`. On eight hosts a packet makes about 0.65 crossings.

| | one host | eight, exact | eight, 20 ms of slack |
|---|---|---|---|
| Hops and sorting | 175 | 203 | 207 |
| Births, downlinks, deliveries and the rest | 87 | 112 | 121 |
| Between slabs | 38 | 33 | 34 |
| Crossing: leaving a slab | | 16 | 28 |
| Gathering and encoding | | 16 | 24 |
| Dealing out, and taking in | | 34 | 37 |
| Frames' tasks, TLS and the kernel | 1 | 33 | 32 |
| Choosing and resting | 9 | 13 | 12 |
| **All** | **311** | **460** | **495** |
| M packets a second | 49.7 | 28.4 | 26.7 |

Slack made a crossing dearer, 185 ns against 150, since a parked packet did not fit the short form.

**The waiting inside a host needs no network.** Two local hosts of eight threads, with one slab a thread as between machines, were 79% busy and waited 4% for each other. No slab was the cause: each ran for 60 to 76% of the time.
