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

## What was changed

| change | by itself | why it is right |
|---|---|---|
| A pair counts at the most that it has sent in 10 ms, and not at its links' rates. A cold bucket's background is a fluid | Hops fell from 26 to 16 M a second on Halyard, and from 45 to 5.4 M on Mainsail. Hot buckets fell from 29 to 10, and from 912 to 12 | The old cold bucket slowed each real packet by 1/(1 - load), which overstates a burst's wait. So every bucket that a server could burst into had to be hot. Now a burst waits only for itself, and only the background's part of a wait makes it rough |
| The workers look up where a copy ends | It takes a third off the front's thread | |
| A copy is not carried to its end in a slot's last 200 ms | The bursts of 57 M hops a second go | See below |
| A spent copy ends in the block that makes its last hop | It saves a turn of the wheel | |
| A window's real hops fetch their dozen cache lines together | Not timed alone. On a busy machine one of those reads had cost 380 ns | |
| The front sets up a new slot's links over 20 ms, queues included, and refreshes a router as it meets it | Not timed alone. It had done 50,000 links at the slot's start | The queues of routers that had packets meanwhile are copied again |
| The last workers lend their cores to the edge | Mainsail's edge had one thread, where it needs three to five | |
| Only slabs that run a hot bucket look for copies | One hot uplink had made every slab look | |

### Copies at a slot's start

A budget of hops is for one slot's route. The first front was safe, and carried every copy of the last 200 ms to its end. To try cheaper rules, a moving sky had slots of 300 ms, links of 50 Mbit/s with 45 of background, and real flows of 10. Cells are the worst pair's error of mean wait in ms, for two seeds. The exact model itself moves by 0.04 or less when real packets come 3 µs later.

| a copy that meets a slot's start | only the gateway's link is full | so are the links between satellites | cost on Halyard |
|---|---|---|---|
| Has been carried on for 200 ms | 0, 0 | 0, 0 | Five times the hops, for 250 ms |
| Goes on to its end. If it misses its antenna it ends, and its original is copied again | **0.47, 0.66** | **0.95, 0.58** | Real packets up to 19 ms late at each slot's start |
| The same, but keeps the hops that it had left | 0.47, 0.66 | **5.3, 4.9** | None |
| **Gets its new route's budget, and goes on if it misses its antenna** | 0.003, 0.003 | 0.06, 0.06 | A lookup for each |

All of those runs were `valid`. The rings do not move, and Halyard's error was 0.11 ms under the second and third rules alike, so neither showed the fault, and the second rule was in use for a while. Real load lengthens only the front's queue, so far more copies miss an antenna than originals do. `test_lead.py` now has this sky. The first rule is still used where it takes under 5 M hops a second.

That sky also shows a bias that any cold bucket has. With the gateway's link hot and the fast links before it cold, real packets lost 0.4 to 0.9 points more than the exact model's 7, in a still sky too. With `hot = "1 %"` the error is 0. The likely cause is that a shared link spaces real and synthetic packets out by microseconds, which changes whom a full queue drops.

### A bound

The chooser forecasts the hops that a choice gives the front, and keeps them under 20 M a second. The number is fixed, since a replay on another machine must choose the same. Full buckets off the known paths go first, then those that only real load could fill, and then the rest, whose real packets are all marked rough. So too much load gives a `late` run with rough packets, and not one in which every packet is seconds late.

The first order shed the busiest buckets first, which are the ones that matter. With Halyard's 42 pairs listed, one slot's detours passed the bound, and 3.2% of a pair was rough. It is now 0.3%.

## Against the exact model

`bench/lead_error.py --duration 7`, with seeds 1 to 3. Cells are the worst pair's errors, in ms and points.

| case | listed | learnt |
|---|---|---|
| Nine rings at six loads | All 162 are `valid`: 0.05, 0.32 | 95 are `valid`: 0.16, 0.32. 67 are `late`, and 38 of those miss the aim |
| Halyard at 1 | 0.09, 0.55; 0.05, 0.30; 0.10, 0.61 | 0.13, 0.79; 0.08, 0.48; 0.12, 0.67 |
| Mainsail at 0.05 | 0.12, 0.91; 0.11, 0.61; 0.12, **1.36** | 0.12, 0.91; 0.08, 0.61; 0.12, **1.36** |

All of the benchmarks' runs are `valid`, and one pair in 400 misses the aim of 1 point, in one seed. A ping has 330 packets in such a run, so that is four or five of them. The stand-ins for downloads are paced. Real TCP in its first lead is rougher: in runs of 10 to 12 s, up to 1.8% of a download's packets.

## In real time

On a quiet guest with 32 EPYC cores and no AVX-512, skein had 16 cores and the applications the rest. The lead was 1 s, no pairs were listed, and each row is one run of 12 s or less with seed 1. Offline, those 16 cores carry Halyard at scale 2.86.

The first try had copies that went to their ends at a slot's start, and none of the changes to the vector loop, the refreshing of routers or the slabs that look for copies.

| first try | late real packets | the front's thread | least lead left | what held it up |
|---|---|---|---|---|
| Halyard at 0.01, with no lead: the floor | 0.014% | | | |
| Halyard at 1.6 | 3.5% | 59% busy | 884 ms | Each slot's start, for up to 19 ms |
| At 2.0, with a stop of 200 ms | 23% | 56% | Used up | The workers' mean pace |
| At 2.3 | 41% | 58% | Used up | The same |
| Mainsail at 0.05 | 24% | 94% | 977 ms | 400,000 real packets a second filled the front |
| At 0.1 | 70% | Full | Used up | That, and eight workers were too few once five had lent their cores |

Offline, 4 s of Halyard at 2.3 took 15 workers 3.39 s with no lead, and 3.75 s with one: feeding cost 11%.

The second try had every change above, on another such guest. Each row is one run, and these are all of them.

| second try | verdict | late real packets | worst, ms | the front's thread | least lead left | roughest pair |
|---|---|---|---|---|---|---|
| Halyard at 1.0, 10 s, seed 3. Its replay is identical | `late` | 0.099% | 5 | 43% | 990 ms | **4.1%** |
| At 1.6, 30 s, with every worker stopped for 200 ms | `late` | 0.60% | 23 | 50% | 789 ms | **5.7%** |
| At 1.6, 15 s, with no lead | `usable` | 0.052% | 7 | | | |
| At 1.8, 10 s, under `perf` | `late` | 0.48% | 9 | 50% | 983 ms | 0.5% |
| At 2.0, 30 s, seed 2 | `late` | 0.55% | 24 | 46% | 505 ms | **6.6%** |
| At 2.2, 15 s, seed 3 | `late` | 18% | The rest of its output was cut off | | | |
| Mainsail at 0.02, 15 s | `late` | 6.6% | 31 | 83% | 994 ms | **5.7%** |
| At 0.05, 20 s | `late` | 4.0% | 24 | 86% | 982 ms | 0.8% |
| At 0.05, 8 s, under `perf` | `late` | 29% | 49 | 94% | 962 ms | 2.4% |
| At 0.05, 8 s, with no lead | `usable` | 0.011% | 4 | | | |
| At 0.1, 10 s | `late` | 48% | 282 | Full | Used up | 0.3% |

The stop of 200 ms came at about 3 s, and took that much off the lead. The four worst tenths of a second in that run were all at later slots' starts.

Offline, 15 workers now took 3.04 s with no lead and 4.05 s with one, which is 33% more. But 16 took 3.33 s with none, so single runs of 4 s are too noisy to settle it. In the real-time profile, making copies is 3% of the workers' time.

## What stands in the way

The aims were `valid` runs of Halyard at 2.3 and of Mainsail at 0.1. **Both are missed, and where a run without a lead keeps time, it is still the better one.** The first guess, that the front had too many hops, was right but not enough.

| obstacle | the measurement | what might cure it |
|---|---|---|
| A slot's start, on Halyard | The front is 40 to 50% busy, and 99% of packets are within 0.2 ms. The worst tenths of a second in each run are those around a slot's start. Its profile there is of ordinary hops, so it has more of them, on routes that no cache holds | Both slots' buckets are hot then, and over half of the copies are for buckets on no pair's path. Skip those until a real packet comes near. Or a second worker |
| Real hops, on Mainsail | They are about three quarters of the front's thread, or 2 µs a packet, whatever the scale. Without a lead, 14 workers share them. The careful hop is 48%, fetching 9%, and the queues to and from the edge 12%. Making it inline showed no clear gain | A front of several workers, or plain hops for real packets |
| Cores | The builder, the front and the edge leave 13 of 16, so the limit is about 0.75 of the offline rate: between 2.0 and 2.2 here. Mainsail's edge takes five more | Let the background share the builder's core, as it does offline |
| Rough downloads | Up to 6.6% of one pair in 30 s, which is more than its first lead. The paced stand-in had 0.6%. The cause was not found then | [The bound shed full buckets, and the pairs were calls](rough-packets.md) |

So `check` advises a lead only with under 1.3 times the room that a run needs, and a verdict only under 100,000 real packets a second.
