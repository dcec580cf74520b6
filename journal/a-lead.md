# A lead, and a front for the real packets

**Problem.** Every thread of a host was in lockstep with the clock. So one stall made every real packet late, and threads had to be half idle to absorb bursts. On 16 cores a host carried in real time 0.55 of its offline rate on Halyard, and 0.15 on Mainsail. No exact design hides a stall: a real packet is unknown until it is sent, and a release cannot be taken back.

**Choice.** With `background.lead`, the open-loop packets run ahead and never see a real one. A second engine of one worker, the front, has the real packets and copies of the background that they meet. [Its README](../src/dataplane/front/README.md) has the rules.

## What the front is given

A spike replayed dumps of offline runs through ten kinds of front. Its rings had links of 100 Mbit/s with 20 ms queues, a background of 45 to 110%, and a real flow of 20 to 60%. Cells are the worst errors, in points of loss and ms of mean delay, for one seed.

| the front | background crosses | it follows through 2 or 3 bottlenecks | two real flows, apart |
|---|---|---|---|
| Is the exact model, with real packets 3 µs later: the noise | -0.9, 0 | -0.2, 0 | -0.9, +0.1 |
| Books each bucket alone | 0, 0 | +75, +39 | +79, -8.7 |
| Carries changed times and drops to the next bucket | 0, 0 | 0, 0 | +79, -8.7 |
| Forwards all that it is given, even what the background dropped | 0, 0 | 0, 0 | 0, 0 |
| Has sums of 1 ms, as fluid | -27, +1.2 | -11, +40 | -17, +4.0 |
| Has those redrawn as packets | -1.0, -0.1 | +16, +40 | -13, +3.9 |
| Only reads the background's backlog | -48, -59 | -34, -20 | -45, -20 |
| Books alone, with real packets in the background 250 ms later | 0, 0 | +9.5, +30 | +1.2, -0.2 |
| Has a summary of each bucket every 10 ms | +10, +0.9 | +24, +40 | -17, +4.0 |
| **Forwards at buckets over 80%, and has summaries of the rest** | 0, -0.1 | +0.3, +0.1 | -3.8, +0.3 |

Real paths see 15 to 27% of all hops, so to forward at all of them is no small job. Only about ten buckets of either benchmark are over 80% full. The last row's 3.8 points came from packets that took their recorded time between two hot buckets. Here the front carries them all the way.

## What was built differently from the plan

| plan | built | why |
|---|---|---|
| Summaries with each bucket's offered and dropped bytes | Only a backlog, and only where it is over 0.25 ms. The load is the forecast's | Counting for links makes hops a third slower. A bucket that could hold a noticeable wait is hot, so a summary only has to tell that the forecast was wrong |
| A clock for the background, a lead ahead | None: it may run a lead past the front's progress | Offline and real time are then one rule, the feed's ring has a bound, and a learnt pair counts from a fixed time. The front is never ahead of the clock, so the background is never more than a lead ahead of it |
| A log of the pairs that were learnt | None | They follow from the packets |
| The copy made in the vector loop | A pass before it, which reads one byte for a packet | The hop's code is untouched |
| A second timeline for the front | One, shared. The front ignores who runs what | Slots would be built twice |

Only reading a backlog, the seventh row, misses a bucket that real load overfills, and so would not mark its packets as rough. Hence a real packet took 1/(1 - load) of its time at a cold bucket, until [a fluid replaced that](a-light-front.md).

## With every bucket hot

`test_lead_equals_exact.py` compares each real packet's row and hops with the exact model's. Seven rings agree to the nanosecond. So do random worlds with handovers, outages, managed queues, splitting, loss on links, oversize packets, logged changes and load along a path. A real-time run with real programs equals its replay, and its `replay --exact`.

The first twelve random worlds all agreed, and were not enough. Two of the next 200 did not:

- The front ended every copy at its last satellite. But a packet that waits in that satellite's own bucket through a handover follows its terminal, and real packets meet it at the next satellite.
- With that mended, load along a pair's path followed its endpoint too, which it does not in the model.

## With hot buckets chosen ahead

These are the first chooser's figures, from `bench/lead_error.py`, with a lead of 1 s and seeds 1 to 3. A ring ran for 6 s, in nine shapes and at six loads, and a benchmark for 3 s. Errors are those of the worst pair.

| case | pairs | runs | mean wait, ms | loss, points |
|---|---|---|---|---|
| Rings | listed | 142 `valid` | 0.10 | 0.34 |
| | | 20 `late` | 0.17 | 0 |
| | learnt | 73 `valid` | 0.11 | 0.34 |
| | | 89 `late` | 13 | 13 |
| Halyard at scale 1 | either | 6 `valid` | 0.15 | 1.2 |
| Mainsail at 0.02 | listed | 2 `valid`, 1 `late` | 0.05 | 3.9 |
| | learnt | 1 `valid` | 0.67 | 2.3 |
| | | 2 `late` | 6.1 | 15 |

No `valid` ring was off. A learnt pair is rough for its first lead, which is a sixth of such a short run. The listed rings that were `late` had a cold link of 100 Mbit/s, where real packets waited for each other. The benchmarks missed the aim of 1 point in up to 5 of their 42 or 400 pairs. In 3 s a ping has 130 packets, so one of them is 0.8 points, and these runs cannot tell error from noise.

[The chooser has since changed](../src/model/placement/hot_buckets.cc). An independent check of the later one, by a model, found a world that seemed biased by 5 ms and 4 points: a chain of five full satellites, with flows both ways. The guess was that copies ended too soon. But carrying them all the way erred by 10 ms in the other direction, and the exact model itself moved by 7 ms and 13 points when the real packets came from 20 µs to 3 ms later. One shift of 3 µs had hidden that.

## Cost

Halyard at scale 1, offline for 4 s on one worker, with 104,000 real packets and no list of pairs. These are `perf`'s samples, from one run each, on a machine with a load of 200.

| | share of the background worker's time |
|---|---|
| The pass that makes copies | 6.5% |
| Summaries | 0.9% |
| Choosing hot buckets | 0.3% |
| The front's thread, outside the kernel, if it carries every copy to its end | 26% |
| The same, if a copy ends after its last hot bucket | 21% |

So feeding the front costs the workers about 8%. Looking up where a copy may end is a quarter of the front's time, and has no prefetch yet.

With no lead, Halyard's digest is that of 0.5.1. One second of it took 12.3, 13.1 and 12.9 s of the processor before, and 12.6, 13.3 and 13.5 s with the front's code, side by side on that busy machine. That is 3%, and within the spread of either.

## In real time

Halyard with its applications ran for 8 s on seven cores, in turns, on a machine with a load of 30 to 85. Its traffic was lowered and its links kept their rates. These are every attempt, and too few and too noisy to give a rate.

| traffic | no lead: verdicts; late real packets of about 210,000 | a lead of 1 s |
|---|---|---|
| 0.15 | `usable`; 26 | `late` twice, only because the download's pair was not listed, and 7% of it was rough |
| 0.35, with that pair listed | `late`, `usable`; 1,188 and 71 | `valid`, `late`; 168 and 405. The lead never fell under 977 ms |
| 0.5, likewise | `late` twice; 498 and 3,866 | `late` twice; 1,957 and 384. The first used up its lead |

So a lead has not been shown to carry more. The front's thread was a third busy, and what was late while the lead lasted came from the front's own bursts or stalls.

**What failed.** The first try used `--scale 0.15`, which slows shared links to 33 Mbit/s. One thread had both the front and the edge, was 100% busy, and 82% of the real packets were late, against 0.3% or less with no lead. The guess is that nearly every bucket on a path was hot. The verdict blamed the lead, because a front that is behind holds the background back. The lead that is left is now counted from the front, and from four threads on the edge has one of its own. That case still has 51% of its real packets late. Nothing yet bounds the work of the front, so with slow links a lead can be far worse than none.

A test stops every worker for 0.5 s. With a lead of 2 s no real packet is 100 ms late. With one of 50 ms the run is `late`, says that the lead was used up, and still equals its replay.

### On a quiet machine

bbf7e6d4 with a lead of 1 s and no listed pairs, against 60c2cf0a with none, in turns on 16 cores of an EPYC guest. Seeds 1 to 3, and every attempt. The figures are the shares of real packets that were late.

| | 60c2cf0a | with a lead |
|---|---|---|
| Halyard at 1.6, 15 s | 0.12%, 0.008%, 0.003%: `late`, `valid`, `valid` | 69%, 70%, 88% |
| Halyard at 2.3, 15 s | 60%, 1.2%, 22% | 98%, 94%, 89% |
| Mainsail at 0.05, 10 s | 0.17%, 0.13%, 0.67%, all `late` | 89%, 89%, 92% |

**So at the benchmarks' loads a lead is far worse than none.** In Halyard's runs the first reason of the verdict was late real packets, and not late releases, so the background kept up and the front did not.
[The profile, and the cure](a-light-front.md), came later. The guess was: the front is one worker, and by its forecast it gets 6% of Halyard's hops and 21% of Mainsail's, which at 1.6 is about 20 million a second. It needs fewer hops, cheaper ones, or more workers.

## Not built

- **An endpoint in a cell, users that back off, controllers, `record.loads` and a sample** are refused.

## What was allowed later

**Live changes** needed only their refusal taken out. A change already holds from an epoch that no worker has settled, and the workers are a lead ahead. With every bucket hot, a run with three of them equals the exact model, on one host and on two.

**`record.buckets`** is the front's alone, since only it sees real packets. It lacks the background at a cold bucket, so the setting makes known pairs' paths hot, and a cold bucket has no row. A listed pair's rows on a ring equal the exact model's.

**Cells with no endpoint** are part of the background, so the front needed only to know that a member's packets do not follow it through a handover. With every bucket hot, 40 random worlds with three such cells equal the exact model, on one to three hosts. An endpoint's cell would need its members' births in the front, and they would then reach their first routers a lead too late for the background. Users that back off have the same obstacle.

**`record.loads` stays refused.** Adding the front's tallies to the background's would be right at hot buckets. But a real flow that overfills one takes packets from the cold buckets after it, and the background does not know. Those rows would be wrong, and nothing would mark them. A controller would steer by the same rows.
