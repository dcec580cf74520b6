# A front with room

**Problem.** After [the first round](a-light-front.md), no benchmark was `valid` with a lead, and a run with none was still better. The front was half idle on average, but up to 25 ms behind as slots started, and full at 400,000 real packets a second.

## Where the time went

A mean profile had hidden the cause, so the worker was patched to read the cycle counter between a window's steps, and to sum those by the millisecond. `perf` samples were then folded on the slot's period. This is 24d73943, with Halyard at scale 2 in real time, on 14 cores of a shared Zen 5 guest.

| µs of the front's thread in each ms | all | taking copies in | sort | hops | copies' hops |
|---|---|---|---|---|---|
| Mean | 444 | 90 | 41 | 293 | 10,600 |
| A slot's last 20 ms | **1,280** | 90 | 35 | **1,050** | 8,100 |
| Its first ms | **4,450** | 160 | **1,790** | **2,230** | 21,800 |
| The next 5 ms | 910 | 130 | 60 | 690 | 15,700 |

The earlier guess was that a slot's start has more hops, on routes that no cache holds. That was the least of three causes. The front was already 5 ms behind **before** the slot started, with fewer hops than usual.

1. A full link's queue is 20 ms long. So in a slot's last 20 ms every packet there leaves in the next slot, and took the careful hop. The background has the same hops, but they are under 1% of its own, and a third of the front's.
2. When a full antenna turns away, 10,000 packets look up their routes again in the same nanosecond. They tie, and the sort compared them through their buffers.
3. Each of those then walked its new route to find its budget, at 350 ns.

On Mainsail at 0.03, 315,000 real packets a second took 516 µs of each ms, or 1.6 µs each. The careful hop was 1.0 µs of that, and the hand-over to the edge 0.22.

**The roofline.** A hop in the background takes 26 ns. So Halyard at 2.3 needs 0.44 of a thread for its mean of 17 M hops a second, and 1.2 for its worst slot's 47 M. A real packet's 5.5 hops and two changes of core need about 0.4 µs. So one thread cannot do at any efficiency, and a second is needed only now and then. But 16 cores carry Halyard at 2.87 offline, so 2.3 needs 12.8 of them before it feeds anything. There is no core to give the front for good.

## What was changed

Rows of one cell were timed together. The machine was shared, and like runs differed by a fifth.

| change | by itself |
|---|---|
| Hops past a slot's end stay plain, once the next slot is settled and has the link. The careful hop makes its 100-byte record in place, since each copy of it had waited for the stores before | A slot's last 20 ms: 1,280 µs of each ms became 650. The careful hop's part fell from 5.3 ms a slot to 1.1 |
| Ties are sorted by radix | 1,790 µs became 1,000. A third of that was hoped for. Making its lists ready beforehand changed nothing |
| A queue that comes at a slot's first instant gets its budgets a hop later, when its link has spread it out | Not timed alone. It moves 1.2 ms of walking out of the first window |
| A window's real packets go to the edge together, and a first hop fetches a packet's second cache line | With the record above, 1.6 µs a real packet became 0.9 to 1.1, copies included |
| The next page's heads are fetched ahead | They had been 43% of taking copies in |
| A slot's links are set up over 50 ms, and not 20 | On Mainsail the last 20 ms had cost 350 µs of each ms more than usual. Offline they now cost 50 more, and on Zen 3 in real time 200 |
| Four slabs, on as many threads as their work needs | See below |
| The background has a worker on the builder's core, which Halyard's builder had used for a sixth. Each yields to the other | On 14 cores at scale 2.6, and before the builder yielded, the lead fell by 0.21 and 0.28 s a second, against 0.39 and 0.41 |

### Four slabs

The cut is fixed for the run: sixteen ranges of satellites, dealt out in turn. So no bucket changes hands, a cold bucket's memory stays with one slab, and the background needs only four more bits on a copy. The slabs of Mainsail at 0.1 took 15, 26, 24 and 35% of the work, and Halyard's 19, 26, 23 and 32. A cut for each slot by the hot buckets would be more even, but the edge routes a packet before those are chosen.

Three things had depended on there being one slab, or on timing.

- **Pairs were metered at their first router,** which changes slab. Now slabs only list packets, and a task of the background's meters them in order. That task also reports the front's progress. The front had done so only if it got a lock, and tried again only at its next page.
- **A packet with no route raised its satellite's cold backlog,** in whichever slab ended it. The tests' random worlds showed that.
- **A summary of an uplink took effect at the satellites' time,** though gateways trail by how fast the edge runs. So a replay could differ. It was found by reading. Eleven real-time runs that were made to show it did not, and a scripted edge that advances by 20 µs does every time.

### Whose cores

The front's further threads sleep on the background's last cores. They wake for windows as they did for the edge.

| rule | what happened |
|---|---|
| A helper once the front is 55% busy | The front and the edge's bursts held 0.7 of a core of Halyard's, which then used its lead up |
| Helpers by the mean of 100 ms alone | Not run. New routes can treble the copies at once, so it would come 50 ms late. `FeedOutlook` reads the pages 30 ms ahead |
| The edge first, and half of the cores in all | On Mainsail at 0.05 the edge took them all. The front was 86% busy on one thread, and 28% of packets were late, with the lead untouched |
| **Up to three quarters of the cores while four fifths of the lead is left. Below that, only what the mean needs** | The lead itself says whether the background has a core to spare |

With 1.25 slabs a thread in the background, as offline, hops were no cheaper and threads were idle for longer. It has two.

## In real time

By `bench/real_time_lead.py`, with `--cores 0-15` and a lead of 1 s, on guests with 32 Zen 3 cores. These are all the runs on such guests. "Stop" is every worker stopped for 200 ms, at 5 s. "Stolen" is what the hypervisor took from all cores in that run. The first three guests had the patch that counts cycles.

| guest | run | stolen, s | verdict | late real packets | least lead left |
|---|---|---|---|---|---|
| First: helpers at 55%, and 1.25 slabs a thread. Offline it carried 2.15 | The floor: Halyard at 0.01, no lead | 2 | `valid` | 0.019% | |
| | Halyard at 2.3, and at 2.0 with a stop | 75, 68 | `late` | 74%, 66% | Used up |
| | Mainsail at 0.1, and at 0.05 | 89, 20 | `late` | 59%, 9.8% | Used up, 763 ms |
| | Mainsail's floor: 0.005, no lead | 8 | `late` | 1.7% | |
| Second: the edge first. Offline it carried 2.87 | The floor | 0.1 | `valid` | 0.002% | |
| | Halyard at 1.6, 10 s, no lead | 0 | `valid` | 0 | |
| | **Halyard at 1.8, 20 s, with a stop** | 0.1 | **`valid`** | 0.014%, nearly all at 14 s and 18 s | 604 ms |
| | Halyard at 2.3 | 0.3 | `late` | 44% | Used up |
| | Mainsail at 0.1, and at 0.05 | 0.3, 0.1 | `late` | 42%, 28% | Used up, 952 ms |
| | Mainsail's floor | 0 | `usable` | 0.019% | |
| Third: every change | The floor | 7 | `late` | 0.73% | |
| | Halyard at 2.0 with a stop, and with no lead | 10, 10 | `late` | 76%, 21% | Used up |
| | Halyard at 2.15 | 0.2 | `late` | 30% | Used up |
| | Mainsail at 0.05, 20 s, and 12 s with no lead | 5, 9 | `late` | 0.14%, 0.67% | 678 ms |
| | Mainsail at 0.075, and with no lead | 25, 4 | `late` | 49%, 0.42% | Used up |

On the shared Zen 5 guest, with 14 cores, 20 s of Halyard were `valid` at 1.6 with a stop, and at 1.9. An earlier build had used its lead up there at 1.6. Then seeds 21 to 23, named beforehand, each ran for 25 s at 1.6 with a stop, while the other cores were overloaded. All three were `valid`, with 0.029, 0.030 and 0.028% late and over 530 ms of lead left, and each replay was identical. That was before the builder yielded. **No run of 60 s has been `valid`:** the only one was at 2.0, on the third guest.

In the `valid` run at 1.8, the front's windows ran within 0.41 ms of their start in 99 of 100 milliseconds, and within 0.83 in 999 of 1,000. On Mainsail at 0.05 those were 0.42 and 0.75, and the worst was 1.7.

All of these ran before a later fix of accuracy, which by forecast adds a fifth to Halyard's copies and a quarter to the front's hops. They have not been run again.

## What stands in the way

The aims were Halyard at 2.3 and Mainsail at 0.1. **Both are missed.** On one host the front is no longer the cause. But for Mainsail at 0.05, each failure with a lead is a background that used it up.

| obstacle | the measurement | what might cure it |
|---|---|---|
| The background's mean pace | With a lead it carries Halyard at about 1.95, or 0.68 of the offline rate. The front and the edge leave it 13.6 cores, and the feed takes 8% of those, which explains 0.78. The rest was not found. Busy applications on sibling threads are one guess, and cores that are lent and taken back another | Count the lent cores in `waits.csv` first |
| The feed | 8.4% of the workers' samples on Halyard, and 10% on Mainsail: finding packets at hot routers and copying them 4.5, their routes 2.2, budgets 1.4, and summaries 0.6 or 2.7. Offline, 14 workers took 16% longer with a lead, but that includes the front's last second | Have the plain hop say which packets took a hot link. It has looked their routes up already |
| Mainsail's real packets | At 0.05, 380,000 a second take 0.9 of a core in the front, and several in the edge. At 0.1 the background needs about ten | A real hop is still about 100 ns on Zen 5 and 240 on Zen 3, against 26. Most are through cold buckets, and could have a short path of their own |
| A slot's first 4 ms | They take 4.4, 1.7, 1.6 and 1.4 ms of work at 2.3, and new routes can treble the copies. One host absorbs that with helpers and the downlink's delay. A guest whose three threads are half busy falls 7 to 60 ms behind | Eight slabs, or a cut by the hot buckets. Sort the ties before the slot starts |

So a lead is not better at every load. Near the limit of the cores, a run without one has only late synthetic hops, and a run with one has every real packet late. `check` advises a lead only if the load fits, and a verdict only if the threads were under 80% busy.
