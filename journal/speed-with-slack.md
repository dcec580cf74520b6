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

## What each change gained

Two local hosts of eight threads, Halyard at scale 2 for 2 s, and 20 ms of slack. Each row adds to the one before. These are single runs, which differ by about 4%, and all had one digest. The switches are in the two commits before "Spend slack on larger frames".

| | M packets/s | busy, % | ns a packet |
|---|---|---|---|
| One slab a thread | 39.0 | 81 | 332 |
| Parked crossings fit 16 bytes, and stay packed until 2 ms before they are due | 40.4 | 79 | 311 |
| Parcels for other hosts go every 1 ms, not 0.25 | 42.1 | 79 | 299 |
| A frame every 5 ms, not 2 | 44.7, 43.3 | 81 | 293 |
| A slab is taken only once it has been left alone for 20 µs, and a thread with none may take any | 46.3 | 85 | 292 |
| Frames wait up to 2 ms for an idle thread | 48.6 | 90 | 297 |
| **Ten slabs for the eight threads** | **50.9** | 93 | 290 |

| lost, or no gain | M packets/s |
|---|---|
| Either rule for taking slabs without the other | 43.0, 44.3 |
| Leaving a slab alone for 150 µs; or until it is 1 ms behind | 46.3; 45.0 |
| Slabs up to 4 ms apart, not 2. Their links are shorter than that | 46.5, for 48.6 |
| Sixteen slabs: with the new rules; with the old | 46.7; 44.5 |

Offline, a waiting thread used to take the hindmost slab between two of its windows. That moved the slab out of its cache and gained nothing, and the thread that had lost it then looked at no other. Two slabs a thread hid the waiting, and cost a tenth more for each packet.

**Workers do not run up to the slack apart.** That needs parking between slabs, so a packet would be parked several times as often, and the answer would depend on the number of threads. It was not built.

## On 32 quiet cores

Before and after, in turns, with seeds 1 to 3 and runs of 1.5 s, by `bench/sharding.py`. Both builds cut by traffic. Rates are in M packets a second, and ratios are of medians.

| | one host | eight, exact | eight, 20 ms of slack |
|---|---|---|---|
| Halyard at 4, before | 76.6, 84.6, 81.6 | 51.4, 55.1, 53.5: 0.66 | 51.8, 54.2, 52.7: 0.65 |
| After | 80.8, 79.4, 78.5 | 56.5, 56.5, 52.3: **0.71** | 59.4, 59.4, 58.4: **0.75** |
| Mainsail at 0.4, before | 99.7, 109.1, 102.4 | 67.2, 71.5, 64.7: 0.66 | 78.0, 79.5, 79.8: 0.78 |
| After | 106.5, 101.4, 103.3 | 71.4, 70.7, 73.2: **0.69** | 80.8, 85.0, 84.0: **0.81** |

The aims were 0.72 and 0.85, so all four miss. One host is level. On Halyard its median fell by 3%, which flatters those two ratios.

## What stands in the way

The first table's run of eight hosts with slack, afterwards. Hops were a quarter faster in that sitting, partly by the machine, so compare shares.

| ns a packet | before | after |
|---|---|---|
| Hops and sorting | 207 | 151 |
| Leaving a slab | 28 | 18 |
| Gathering and encoding | 24 | 9 |
| Dealing out, and taking in | 37 | 25 |
| TLS and the kernel | 19 | 13 |
| Frames' tasks, with the looks of idle threads | 13 | 18 |

- **A crossing still costs over 100 ns,** where the aim was 50. Most samples in leaving and taking in are on prefetches: of a parcel, a flow, a column, a buffer and a wheel's list. Fewer bytes on the wire would spare none of those, and were not tried.
- **Hosts are uneven.** On 32 cores the least busy had work for 70 to 83% of the time, and the busiest for 92 to 98%. Slack hides only what evens out within 15 ms.
- **Every host repeats work.** Drawing births took 64 ns a packet on eight hosts for 47 on one, and link state 7% of all processor time.
