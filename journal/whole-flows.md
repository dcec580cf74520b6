# Whole flows under a sample

## The problem

[Lumps](the-error-of-lumps.md) get a real packet's loss at a full queue wrong: by 1.9 points for Halyard's worst pair, and by up to 21 on rings. Two tries at modelling that failed. So every drop between routers counted as error, every sample of Halyard was `late`, and `check` advised samples that then failed.

The error arises only at the few buckets that are nearly full and that real packets pass. A sample does not know what the packets that it left out did there. So run those packets.

## The design

For each slot, every flow is walked along the routes, which gives the exact mean and variance of the load at each bucket on a talking pair's path. The flows through the hot ones run whole for that slot (`model/placement/whole_chooser.hh`).

**The very same packets.** The generator follows each flow twice, as sampled and as whole. In a slot it draws one, and passes over the other as it does another host's flow. A fresh draw at the whole rate would need no following, but would have other bursts. Those were most of the first sample's worst error, of 1.3 ms.
If every flow runs whole, each real packet ends as it does with no sample, to the nanosecond.

**Only as far as needed.** Past its last hot bucket a flow is thinned to lumps again (`engine/thinner.hh`). Routes go by destination, so one bit for a router and a column says where. Where routes fork, nothing is thinned.

**Pairs are known beforehand.** Learning them, as a lead does, would need all hosts to agree on each new pair. A wrong guess costs only time, or a `late` verdict that says which pair to list.

## The contenders

Halyard at 0.05, seed 7101, for 12 s. Each cost is processor time over the whole load's, set-up included, on a machine whose other work changed from run to run. So only the large steps mean much.

| | packets that ran | cost | worst pair: ms; points |
|---|---|---|---|
| Lumps only, as before | 5% | 0.1 | 0.50; 0.85, and 1.9 over 60 s |
| Whole to their ends. Hot from 80%, with every pair at its link's rate | 40% | 0.92 | 0.12; 0.85 |
| The same, with no room for uploads | 30% | 0.77 | 0.08; 0.18 |
| Hot from 100%, less two deviations | 22% | 0.58 | 0.08; 0.50 |
| Hot from 100% of the mean load | 20% | 0.56 | 0.10; 0.57 |
| Thinned past the last hot bucket. Hot from 80%, or with room for one pair | 26% | 1.2, on a far busier machine | 0.11; 0.21 |
| The same with the right pairs, and without a sender's other flows: **chosen** | 12% | 0.34 | 0.10; 0.46 |

All but the last had 20 pairs too many, because `irtt server` names the endpoint `server`. Each could download at 200 Mbit/s, which made whole paths hot. I took that cost for the design's, and nearly gave up on it. The two changes of the last row were not timed apart. By the routes, a sender's other flows were 30% more packets, and thinning spares 45% of the whole hops.

**Spreading a lump back into its packets** before the full bucket was not built in the engine. In [a model of one queue](the-error-of-lumps.md#can-it-be-made-right) bursts lost at most 21% for 39%, whatever the span. It cannot remove the noise of longer spans, and nothing could tell the verdict when it had failed.

## Accuracy

At 0.05, with seeds 7101 to 7103, all `valid`. The target was every pair within 0.5 ms and 1 point, and the mean pair within 0.15 ms and 0.2.

| | mean wait, ms: mean error; worst pair | loss, points: mean error; worst pair |
|---|---|---|
| Halyard, 60 s, lumps only | 0.062, 0.057, 0.059; 0.47, 0.56, 0.55 | 0.22, 0.21, 0.19; 1.9, 1.8, 1.9 |
| With whole flows | 0.011, 0.011, 0.015; 0.05, 0.06, 0.07 | 0.04, 0.04, 0.04; 0.25, 0.25, 0.29 |
| Mainsail, 10 s, with whole flows | 0.003, 0.004, 0.002; 0.28, 0.45, 0.11 | 0.03, 0.03, 0.04; 1.9, 2.6, 1.9 |
| Its whole load, with each real packet sent 0.1 ms later | 0.007, 0.007, 0.005; 0.33, 0.35, 0.20 | 0.06, 0.05, 0.06; 4.0, 2.1, 3.8 |

Mainsail's worst pairs lose 23 to 39% of 900 packets, and the whole load is further from itself than the sample is from it.

## What random worlds found

A model ran 233 `valid` made-up worlds against the whole load, and ten had a pair over the limits. Most were within the whole load's own noise. One was not: it lost 37.7% for 34.7%, with every flow whole.
A terminal's link had a burst of one lump, so that a lump would take only its packet's time. That kept busy uplinks from spacing whole packets out. With talking pairs there is no such burst now, and all ten worlds agree.

A lump also bunches the whole packets behind it on an uplink. So a sender's other flows run whole too, if they take over 1% of it.

## Where the time goes

Halyard offline with one worker, side by side, in seconds of the worker's time for each of the run.

| | M hops a second | time |
|---|---|---|
| The whole load | 200 | 3.6 |
| 0.05, with no pairs | 9.9 | 0.39 |
| With one pair that has no hot bucket | 9.9 | 0.45, and 0.13 to choose |
| With its pairs | 18.4 | 1.2 |
| At 0.024; at 0.1 | 18.3; 26 | 1.1; 1.55 |

So a whole hop costs about five plain ones, and `check` counts four, since part of that does not grow in a dear slot. A smaller sample gains next to nothing, because longer lumps make more buckets hot. Slots differ much: the first eight have 1.4 to 18 M whole hops a second.

| of all the processor time at 0.05 | share |
|---|---|
| Hops. At a full bucket each waits for the one before, so they go one at a time | 25% |
| Births, and following each flow twice | 12% |
| Choosing, in the builder of link state: 12 M steps a slot | 9% |
| Thinning | 7% |
| The estimate | 6% |

## Halyard in real time

The first attempts were on a machine with 75 to 220 other runnable threads, and every one was `late`: 67 to 93% of real packets on four cores, 42% on six and 24 to 67% on eight. The builder of link state was runnable, but had 9 to 26% of a core.

I took that for the machine's fault. A quiet one showed the same. Each cell is the share of late real packets in one run of 14 s, with seed 1, by `bench/real_time_sample.py`.

| cores | sample | before | with choosing counted |
|---|---|---|---|
| 4 | 0.03 before, 0.024 after | 60% | 23%, with its workers 93% busy |
| 5 | 0.024 | Not run | 0, at 71% busy |
| 6 | 0.03 | 43%, but 0 at 0.024 | 0.004% |
| 8 | 0.03 | 21%, and 19% at 0.024 | 0.016% |
| 10 | 0.03 | 23% | Not run |
| 12 | 0.03 | 23% | 0.008% |
| 16 | 0.03 | 0 | Not run |

**More cores did not help, since the builder shared them with applications.** It gets a core of its own if a slot takes over an epoch to build, but that estimate left choosing out: 0.05 s, where the truth was 0.2. The estimate now has a term for each flow. `check` adds the time that it measures, and the builders share the walk in fixed ranges of flows.

Each of those runs that kept time was still `late`, for one pair's estimate of loss. That is the slot's start, below, which a run of 60 s dilutes.

One run of the full 60 s, with seed 7101 on six cores, took the 0.024 that `check` advised. It was `usable`: 0.007% of real packets and 0.14% of releases were late, while the hypervisor kept its cores waiting for 7 s in all. `replay --exact` agreed, with the worst pairs 0.47 ms and 0.34 points off. **No run has yet been `valid`.** These runs were before [feeders](bugs/whole-flows-meet-lumps-upstream.md) turned hot, which adds 3% of packets and a second walk.

### Four tries at the workers' cost

The profile is flat, and all of its peaks are cache misses. These are shares of the workers' time, for Halyard at 0.03 with two workers, offline.

| hops | their terms | thinning | waking flows | the estimate | taking births | real packets' hops |
|---|---|---|---|---|---|---|
| 14% | 9% | 7% | 6% | 9% | 4% | 4% |

The builder spent 45% of its time in the walk. Each figure below is a function's time over that of the hops' terms, which no change touched, in three to five pairs of runs on a busy machine. All four changes are in the history, and were taken out.

| change | before | after |
|---|---|---|
| The walk reads all ports, then all links, and then visits | 1.4 to 2.0 | 1.7 to 2.5 |
| Thinning lists whole packets, looks those up, and then sorts | 0.9 to 1.2 | 0.8 to 1.0, which is 1% of the workers' time |
| Each block fetches the estimate's state for its busy buckets | 1.1 to 1.2 | 1.0 to 1.1, and the hops cost no less |
| Waking fetches a flow's mark and its neighbours | 1.0 | 1.6 to 1.9 |

So four cores are out of reach of such changes. They have two workers, and five cores' three are already 71% busy. What stands in the way is the number of whole hops.

## All of Starlink

A scenario of 11,016 satellites and 13 million terminals, with a call and a download, ran on 16 cores. Each terminal took 0.5 Mbit/s and sent a tenth of that, which makes 26 million flows. `check` took 47 s, and advised the least sample, 0.006.

| sample | in real time |
|---|---|
| 0.025 | It fell 5 s behind within 14 s |
| 0.006, for 32 s | `late`: 1.6% of real packets and 25% of releases, with the busiest worker 67% busy |

Here the cost is the flows' and not the packets'. Offline at 0.006, finding and waking the flows that are due took a quarter of the workers' time, taking their births an eighth, and the inner loop of hops under a tenth. Every flow is followed twice, although few run whole. So the next step is to follow a flow as whole only from the slot in which it is chosen.

The scenario is in the history, as `examples/starlink/starlink.toml`. It was taken out, since it has not kept time and its error has not been measured.

## What is left

- **Half of the whole hops are before the first hot bucket.** Packets could be put there directly, past buckets that are far from full. Their load on those would then need lumps of its own.
- **A slot's start.** Lumps that are on their way meet the new hot buckets, and real packets on the old routes meet buckets that have just turned cold. In one random world a pair was `valid` with a mean delay of 101.8 ms for 98.1, all from packets that waited behind 100 ms of the old load as a slot began. That is not mended, and its cause is not proven. It is also my guess at why Halyard's worst estimate is still 0.5 points over 60 s, and up to 1.1 over 15 s, where the error is 0.3.
- **Synthetic shares.** If only the packets that thinning would keep were counted, the totals would be a true sample again, and so would `demands.csv`.
- **Users that back off** are judged, but no flow runs whole for them.
