# Predicting a run without running it

[Timing the engine](timing-the-engine.md) replaced the weights of this model.

**Problem.** A scenario that is too heavy is found out only when its run ends `late`. `check` and `run` should say so beforehand,
to within 25%, and name a `--scale` that fits. The packet rate alone cannot tell: the scenarios below take from 1.5 to 23 hops a packet.

**Chosen.** A fluid model over a sample of flows, walked along the real routes by the code that balances workers. It takes 2.4 s for
eight of Halyard's slots, and 4 s for two slots of 42,000 satellites and 4 million terminals. The alternative, a short offline run,
needs the cores and memory whose lack it is meant to report; it was not built. `run` does a one-slot survey on a thread while its
hosts start, and skips it for slight scenarios. In the Halyard and 42,000-satellite runs that it warned of, it was done before the hosts were.

[What `check` and `path` cost](cost-of-a-preview.md) has later work on memory.

## Traffic against the engine
Halyard's first 12 s, predicted and offline: 10.1 and 10.14 hops, 28.5 and 28.59 ms, 0.915% and 0.863% lost to full queues.
Propagation and relays are 27.5 ms of the delay.

Other scenarios, 6 s each with `--offline --workers 1`. Each cell is predicted / run.

| scenario | hops | delay, ms | queue_full, % |
|---|---|---|---|
| Halyard, scale 0.01 | 10.14 / 10.17 | 30.6 / 30.8 | 0.86 / 0.81 |
| Halyard, scale 0.16 | 10.14 / 10.18 | 28.7 / 28.8 | 0.86 / 0.78 |
| 14,488 satellites, gateway traffic | 7.68 / 7.68 | 17.9 / 17.9 | 0 / 0 |
| the same, between terminals | 22.83 / 22.86 | 52.3 / 52.3 | 0 / 0 |
| 4,408 satellites, overloaded | 6.97 / 6.97 | 33.4 / 33.4 | 10.65 / 10.55 |
| Iridium, flooded | 4.53 / 4.56 | 93.3 / 96.6 | 37.7 / 37.1 |
| OneWeb, 55% without a route | 1.54 / 1.54 | 18.7 / 18.8 | 3.43 / 3.23 |
| 60 terminals, bursts past their uplinks | 1.52 / 1.84 | 63.0 / 53.7 | 62.5 / 54.8 |

**Why the model loses more.** It has no queue: all that exceeds a rate is lost at once. A real queue absorbs the start of each
burst, and is empty when a run or a link begins. One overloaded shell under a frozen sky shows the second effect alone: predicted 18.4%,
and run 13.7% over 1 s, 16.5% over 3 s and 17.9% over 30 s. The last row is probably the first effect, with a 200 ms burst. More loss
means fewer hops, which is why the model's are a little low.

## Worker time
**Measure.** `perf record -e cpu-clock` on the workers of an offline run, less the kernel and the functions in which they poll
(`bench/harness/predictions.py`). Waiting was 3 to 26% of the time of six or seven workers. `Intake::receive` is counted as waiting,
though some of its 1.6% is work.

**Options.**
1. Hops, packets and a cost for every flow, with a hop's cost rising as the root of the routers. This was fitted to the first generator
   and engine. The "before" column is its formula, at the 19.2 ns that its `doctor` measured.
2. Count what the engine does once for many packets: a flow's waking in a block, and a terminal's link in an epoch. The chance that a flow
   is silent for a span follows from its law of gaps ([thin-flows.md](thin-flows.md)), so the flows of 1,000 terminals give both counts.
   They are concave in the scale, so the scale that fits is found by halving.

**Chosen.** 2. The weights are a least-squares fit of log ratios to the medians below, held loosely to what the profile gave, and then rounded.
Those of a packet's entry and descents are the balancer's (`model/placement/load_forecast.hh`), and were not varied. Each row is three runs of 2 to 4 s, and the
first is six, on eight cores of a busy EPYC guest. These are the runs fitted to, so "after" is no test.

| scenario | scale | workers | cores | before | after |
|---|---|---|---|---|---|
| Halyard | 1 | 7 | 6.01 | +15% | -4% |
| | 0.6 | 6 | 3.65 | +18% | 0% |
| | 0.6 | 3 on each of 2 hosts | 4.30 | +10% | -9% |
| | 0.4 | 3 | 2.72 | +12% | -7% |
| | 0.15 | 1 | 1.15 | +26% | -8% |
| | 0.1 | 7 | 0.84 | +34% | 0% |
| | 0.01 | 1 | 0.14 | +282% | -18% |
| `growth` | 1 | 6 | 8.78 | +72% | -4% |
| | 0.1 | 6 | 1.21 | +523% | +9% |
| `single-shell` | 1 | 7 | 4.37 | +8% | +2% |
| Iridium, 3.9 M packets/s at scale 1 | 2 | 7 | 0.92 | -3% | +2% |
| | 1 | 2 | 0.34 | +35% | +34% |
| | 0.3 | 1 | 0.16 | -17% | -13% |
| 4,408 satellites, between 100,000 terminals | 1 | 4 | 0.80 | -11% | -6% |
| 14,488 satellites, 1 M terminals and gateways | 1 | 4 | 1.88 | +34% | +8% |

The first row's six runs took from 5.2 to 7.5 cores, so the fit is finer than its data. The profile puts a flow's waking at about 40 ns and a link
at 50, where the fit has 48 and 87; the rest may be what they evict from the caches. Memory's constants fit the same runs within 6% before rounding.
Terminals and flows grow together in them, so their sizes were split by those of their structures.

**On other runs**, 19 of 26 are within 25%, from -30% to +63%; [a table below](#the-fit-of-010) has each. The large errors follow
`doctor`: OneWeb took 0.24 and 0.26 of a core, and was given 0.31 and 0.43, from 16.5 and 22.9 ns. A small network on two workers may also suffer
less from neighbours than the probe does. `doctor` ran for 0.8 s in the first round and 2 s in the second.

**The probe's waiting.** `doctor` sees only throughput, which includes workers waiting for each other. With nothing taken off, four runs on a busy
machine were 6 to 48% high. With 16% taken off, nine runs in a quiet spell were 10 to 28% low. It takes off 8%. Those runs were of scenarios that
are also in the test above, so this one constant is not independent of it.

**How busy is too busy.** The limit was 65%. On idle cores all three runs at that limit kept up, and all were `late`, with 0.5 to 0.9% of releases.
At about 50% they had 0.07 to 0.27%. It is now 55%; no idle machine has been run at that figure.

## Wrong guesses
- **That cost is hops and packets.** Halyard at scale 0.01 takes over twice a hundredth of its full cost. So the scale that fits is not the ratio of
  supply to need.
- **That a hop's cost follows the routers that each worker has.** Halyard's hops took 23 to 37 ns on one worker, 22 to 25 on three and 19 to 28 on
  seven. The model goes by all routers, and weakly: 15 to 25 ns among 366, and 31 to 33 among 45,000.
- **That a packet with no route uses its first satellite's bucket.** The engine drops it first. The model gave OneWeb 10.7% for 3.2%.
- **That `doctor` can keep whatever it measures.** At a load average of 80 it found 132 ns a plain hop, and every later `check` would have
  gone by that. It now keeps a speed only if the engine's workers had their cores to themselves.

## Not done
Workers do not time their own waiting, which would spare both `perf` and the guess of 8%. Crossings' weight rests on one fitted case. Memory on
several hosts is 10 to 15% low, and the mesh's buffers have no term. The 60% of measured bandwidth that counts as enough is a guess.

## Refitted for one scheduler
Frames between hosts are now made by the scheduler's threads, so the model needed a term for them. They count against the workers unless the thread plan keeps a thread
free even at full load. One thread at a time makes them, so they are also a limit of their own.

| term | how it was measured | first guess | fitted |
|---|---|---|---|
| A peer | Scheduler threads' time in real-time runs with no traffic: 0.17 of a core a host on 2 hosts, and 0.29 on 8 | 800 hops a frame | 500 |
| A crossing, at each end | Frames' code, TLS and the kernel's network stack, offline: 0.35, 0.57 and 0.92 cores for 3.2, 5.7 and 7.1 M crossings/s on 2, 4 and 8 hosts | 1.1 hops | 2 |
| Terminals | Calibrated on `doctor`'s scenario, Halyard was 10 to 17% low and `growth` 29% | none | a hop costs terminals^0.07 |

With the last term, routers' share of a hop's cost went from 0.1 to 0.15. Offline, a peer cost only a fifth of what it did in real time; the model takes the real-time figure.

**Test.** Runs of 4 s offline under `perf`, three at a time, at a load average of 80 to 180 on 32 cores. `doctor` keeps no speed on such a machine. So its scenario (14,488 satellites,
and 30,000 terminals for each of three workers) ran three times in each round, measured like the rest, and the median gave `hop_ns`: 21.5, then 17.5. Those three
differed from their median by up to 17%, which is the noise of the method. This does not test `doctor`'s own allowance for waiting.

| scenario | scale | hosts x workers | cores taken | error |
|---|---|---|---|---|
| `other-cities` | 0.6 | 1 x 2 | 4.01, 3.58 | +1%, -8% |
| `sticky` | 0.3 | 1 x 2 | 2.32, 2.63 | -6%, -32% |
| `storm` | 0.4 | 1 x 2 | 2.62, 2.34 | +9%, -1% |
| `dilation-1` | 0.8 | 1 x 3 | 5.76, 3.78 | -10%, +12% |
| `flash-crowds` | 0.4 | 1 x 2 | 3.12, 1.83 | -23%, +8% |
| `single-shell` | 0.6 | 2 x 2 | 3.59, 3.21 | -3%, -11% |
| `other-shells` | 0.6 | 3 x 1 | 4.18, 3.16 | -14%, -7% |
| `other-cities` | 0.2 | 6 x 1 | 2.77, 2.55 | -5%, -16% |

The eleven cases that were fitted to, on 1 to 8 hosts, are from -18% to +23%. `single-shell` and `other-shells` are among them, at another scale and on one host.

Memory in real time, predicted and taken, in MB: Halyard at 0.1, 576 and 736; at 0.3, 720 and 932; at 0.1 on three hosts, 1,582 and 1,551; `mixed-sizes` at 0.1, 682 and 718;
`growth` at 0.03, 3,680 and 3,775; `other-shells` at 0.2, 491 and 497. All were `late`, and a flow was then counted at 34 B.
`link_state_cores` was 0.036 to 0.046 for Halyard, which took 0.058.

**Not done.** The limit of 55% busy was not measured again, for want of an idle machine.

## The weights
`check` walks 200,000 flows and `run` 20,000. Each bucket's load has a mean, and a variance from flows turning on and off. What exceeds its rate is lost, which thins the load
downstream, and this is repeated until it settles. A plain hop takes `hop_ns` among 12,300 routers and 420,000 terminals. On these EPYC guests that was from 11 to 32.

| work | plain hops |
|---|---|
| A hop from a router | 1 |
| A packet: drawing it, and entering its first router | 0.6 and 0.8 |
| Going down to a gateway, or to a terminal | 0.7 or 2 more |
| Crossing between hosts | 1.5 at each end |
| Packing or unpacking a packet that crosses, with TLS and the kernel | 2 |
| A frame each way, 1,500 times a second for each peer | 500 |
| Passing over a packet that is born on another host | 0.05 |
| A flow, in each block of up to 50 ms in which it has a packet | 2.5 |
| Each direction of a terminal's link, in each epoch in which it has a packet | 4.5 |
| A flow, each second, on every host | 1 |
| A worker, in each 125 µs window | 100 |

The last four do not grow in proportion to `--scale`, so halving it saves less than half.

Memory on each host is 55 MB, the link state held, 16 MB a worker, 53 MB an edge thread, 2 kB a router, 140 B a terminal, 42 B a flow, 145 B a packet in flight,
90 B one in a queue, and up to 67 MB a worker for queues of seconds. Link state is the slots and epochs that are built ahead. A slot takes 16 B a link, 12 B a terminal, and a byte for each pair of a router and a
destination. An epoch takes 28 B a satellite and 8 B a link. Each antenna in use is two links.

## The fit of 0.1.0
### Worker time and memory

```sh
bench/run predictions --cores 0-7 --duration 4 --scale 0.4
```

This runs `doctor`, `check`, an offline run under `perf` for the workers' time less their waiting, and a real-time run for the peak
memory. The table has two rounds, on eight cores of a 32-core EPYC guest whose other cores were in use. The model's weights were
fitted to other runs. The named scenarios are variations of Halyard; the OneWeb, Telesat and Kuiper ones
are those presets with 20,000, 50,000 and 100,000 terminals, and are not in `bench/scenarios`. An error above 0 is a prediction that was too high.

| scenario | M packets/s | workers | error in worker time | error in memory |
|---|---|---|---|---|
| `dilation-1` | 7.8 | 6 | +34%, -3% | +2%, +2% |
| `flash-crowds` | 7.8 | 6 | +22%, -16% | -6%, -6% |
| `hot-city` | 7.8 | 6 | -13%, +11% | -5%, -5% |
| `mixed-sizes` | 7.8 | 5 | +9%, -16% | -11%, -12% |
| `other-shells` | 7.8 | 6 | +6%, -30% | -6%, -6% |
| `sticky` | 7.8 | 4 | -17%, -6% | +10%, +10% |
| `storm` | 7.8 | 6 | -4%, +9% | -7%, -6% |
| `other-shells` on 2 hosts | 3.9 | 1 each | +35%, -23% | -14%, -14% |
| Halyard on 3 hosts | 2.0 | 1 each | -19%, +11% | -10%, -10% |
| OneWeb, steady gateway traffic | 3.9 | 2 | +28%, +63% | +3%, +3% |
| Telesat, between terminals | 0.9 | 1 | +26%, +17% | -1%, -1% |
| Kuiper, mixed traffic | 5.9 | 5 | -11%, +10% | 0%, 0% |
| `growth` | 0.6 | 2 | -25%, +32% | -2%, -6% |

Worker time is within 25% in 19 of these 26 runs, and the median error is 16.5%. Memory is within 14% in all. The machine's own speed drifts:
`doctor` gave from 12 to 24 ns during these rounds, and one scenario's measured time varied by up to 41%.

### The scale that fits

Halyard with `--cores 0-15`, on an otherwise idle 32-core EPYC guest: three rounds of `skein doctor`, `skein check` and 8 s runs.
A run is `late` past 0.1%.

| `hop_ns` | `busy` at scale 1 | offline wall time over run time | late releases at a predicted 50% busy | 65% | 77% | 89% |
|---|---|---|---|---|---|---|
| 25.8 | 56% | 66% | 0.07% (scale 0.83) | 0.88% (1.1) | 78% (1.32) | 99% (1.54) |
| 28.3 | 61% | 71% | 0.27% (0.75) | 0.51% (1.0) | 2.5% (1.2) | 95% (1.4) |
| 32.5 | 70% | 70% | 0.12% (0.68) | 0.49% (0.91) | 0.50% (1.09) | 59% (1.27) |

The columns' shares are approximate. The limit of 55% was chosen from these runs, and puts `most_scale` at about 0.75 to 0.9 there. That is near where
runs turn `late`, but is no promise of `valid`: two lighter runs were just `late`. Runs fall behind at 1.5 to 1.7 times it.
Memory at scale 1 was 0.92 GB predicted and 0.94 GB measured.

## Accuracy of the fit for one scheduler

These figures were taken before the [scheduler of one rule](one-rule.md).

| prediction | error | method |
|---|---|---|
| `forwarding_cores` | -32% to +12%; within 25% in 15 of 16 runs | Processor time by `perf`, less waiting, in offline runs of eight cases that were not fitted to, on one to six hosts |
| `memory_bytes` | -23% to +2% | Peak memory in six real-time runs, all `late` |
| hops, delay and loss | Within 1%, 4% and a tenth | Offline runs. Where a few flows overload terminals' own links, hops and delay are off by 17% |
| `most_scale` | Near where runs turn `late`, but no promise of `valid` | Halyard on 16 idle cores; not measured with the present scheduler |

These are from a 32-core EPYC guest, the first two while it was busy with other work. [The refit](#refitted-for-one-scheduler) has each run.
`bench/run predictions --cores 0-7 --duration 4 --scale 0.4` makes such a comparison on your machine.

## Refitted for two slabs a thread

The old weights gave about the right `most_scale`, but from two errors that cancelled: `busy` was up to a third too low, and so was its limit. What was missing grew with the threads and not with the load.
So a slab's window now costs 90 plain hops times the root of the number of slabs, and a slab takes 19 MB. The limit is 70% on one host, and 60% on several, whose threads cannot help each other. These replace the figures under "The weights".

| Halyard on a Zen 3, without `doctor` | measured busy | said, before and after | measured GB | said, before and after | `most_scale` | highest `valid` in 6 s |
|---|---|---|---|---|---|---|
| 16 cores, scale 1.4 | 0.65 | 0.54, 0.69 | 1.36 | 1.02, 1.35 | 1.4 | 1.7 |
| 28 cores, 1.8 | 0.61 | 0.39, 0.58 | 1.88 | 1.30, 1.90 | 2.4 | 2.2 |
| four hosts on 28, 1.8 | 0.77 | 0.62, 0.71 | 3.89 | 2.65, 3.17 | 1.4 | 1.4 |

Those are the runs that it was fitted to. On another guest, after `doctor`, it said 1.6 for 16 cores, where 1.7 was `usable`, and 2.7 for 28, where stolen time spoilt the runs. On an 8-core Zen 5 it said 0.50 busy where 0.58 was measured.
It does not foresee that `catalogue` and `bulk-flows` are late at 1.3. For `growth` it may say that no scale fits, from the time that link state takes, though 3 s at scale 0.5 was `valid`.

## Whose cores the warning goes by

`run` could say that a host needed two workers and would have one, where it had more, or keep silent where it had too few. The client called the hosts' own `plan_threads`, but with other inputs:
`doctor`'s notes or its own cores, a network wherever addresses differed, and nothing from the rehearsal.
Each host now reports its cores, memory and machine as it is reserved, and the warning goes by those and the rehearsal. `check` contacts no host, and so still goes by the notes.
Hosts choose their workers by packets, and the need goes by hops and a measured speed. Where those two differ the warning is true, and names the `--workers` that would fit.
