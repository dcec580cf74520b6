# A front that keeps time

**Problem.** With [a lead](a-lead.md), 69 to 92% of the benchmarks' real packets were late, against under 1% with none. The guess was that the front, which is one thread, was given too many hops.

## Where the time went

fa372f0f, with a lead of 1 s and no listed pairs. The counts are of one offline run each, with the applications' packets as a table, from 1.5 s to 6.8 s. A hop is listed under the first reason for which its router or link is hot.

| millions a second | Halyard at 2.3: buckets | copies | hops | hops that met a queue | Mainsail at 0.1: buckets | copies | hops | met a queue |
|---|---|---|---|---|---|---|---|---|
| Full, on a pair's path | 3.1 | 1.8 | 3.4 | 1.3 | 11 | 1.8 | 2.3 | 1.6 |
| Full, on no path | 5.0 | 3.1 | 4.8 | 1.5 | 1.2 | 0.1 | 0.1 | 0.07 |
| Hot only by the pairs' links' rates | 16.5 | 2.7 | 5.8 | 0.01 | **831** | **12.7** | **34.1** | 0.00 |
| Staying hot | 4.9 | 0.8 | 1.9 | 0.02 | 69 | 0.5 | 1.1 | 0.00 |
| Copies carried through cold buckets | | | **10.3** | 0 | | | 4.9 | 0 |
| Real packets | | | 0.25 | | | | 2.2 | |
| All | | 8.4 | 26 | | | 15.2 | 45 | |
| The worst 100 ms, at a slot's end | | 12 | **71** | | | 21 | **73** | |

In real time, by `perf` on a busy machine, the front's thread was full from the second second on. The edge's thread was mostly idle, and the workers mostly waited for the front.

| share of the front's thread | Halyard at 1.6 | Mainsail at 0.05 |
|---|---|---|
| Looking up where a copy may end | 33% | 38% |
| Plain hops and their sort | 30% | 17% |
| Taking copies in | 8% | 4% |
| Ending them, in a second turn of the wheel | 6% | 2% |

**The limit.** Only the first two rows' buckets can hold a queue: 8 M hops a second on Halyard, and 2.4 M on Mainsail. At the workers' 26 ns that is 0.21 and 0.06 of a core. So the front was given 3 and 19 times what it needed, and three times that again around each slot's end, at about twice the cost.
