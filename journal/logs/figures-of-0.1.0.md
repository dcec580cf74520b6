# The figures of release 0.1.0

These were measured under 0.1.0's verdict, which [did not count everything](../exact-order.md), so they cannot be set beside later ones. The tables call that release `present`, and
[a1a6ed0](first-working.md) `first-working`. [performance.md](../../docs/performance.md) defines honest load.

| machine | what it is | honest load |
|---|---|---|
| Zen 5 | A 32-core EPYC guest, with `--cores 0-15` | Scale 2.5: **48.2 M packets and 494 M hops a second** |
| Zen 3 | The same, two generations older | Scale 1 on a quiet day: 19.3 M packets a second |
| [Eight machines](#several-hosts) | 8-core EPYC guests, on a tunnelled network | Scale 1 |

All are virtual machines on shared hardware, and their speed varies from minute to minute. A run is `late` past 0.1%. When idle, the Zen 5's polling threads stalled
for at most 0.5 ms in 10 s, and its sleeping ones for 3.3 ms, which would make 0.004% of releases late (`bench/run machine`). Figures are from the Zen 5 unless another machine is named.

## One host

`bench/run honest-load --cores 0-15 --scale K`. At scale 2.5 the two versions took turns. Scale 2.75 passed in one set of runs and failed in another, so it is not claimed.

| version | scale | M packets/s | M hops/s | late releases, by seed | late real packets | latest release | verdicts |
|---|---|---|---|---|---|---|---|
| **present** | **2.5** | **48.2** | **494** | 0.009, 0.004, 0.016% | 0.002, 0, 0% | 3 ms | **3 `valid`** |
| again | 2.5 | 48.2 | 494 | 0.015, 0.010, 0.098% | 0.001, 0.002, 0.003% | 12 ms | 3 `valid` |
| present | 2.75 | 53.0 | 543 | 0.026, 0.013, 0.013% | 0.001, 0, 0% | 7 ms | 3 `valid` |
| again | 2.75 | 53.0 | 543 | 1.1, 0.032, 0.082% | 0.042, 0, 0.004% | 95 ms | 2 `valid`, 1 `late` |
| present | 3 | 57.8 | 593 | 0.069, 1.0, 0.075% | 0.001, 0.71, 0.004% | 96 ms | 2 `valid`, 1 `late` |
| `first-working` | 2 | 38.6 | 395 | 0.013, 0.012, 0.012% | 0.001, 0, 0.002% | 5 ms | 3 `valid` |
| `first-working` | 2.25 | 43.4 | 444 | 0.034, 0.084, 0.51% | 0.004, 0.010, 0.20% | 64 ms | 2 `valid`, 1 `late` |
| `first-working` | 2.5 | 48.2 | 494 | 0.48, 0.63, 0.54% | 0.020, 0.017, 0.016% | 13 ms | 3 `late` |
| again | 2.5 | 48.2 | 494 | 3.5, 3.0, 7.8% | 1.7, 0.67, 3.6% | 119 ms | 3 `late` |

At scale 2.5, runs start in 1.1 to 2.0 s, take 1.3 GB, and are saved 1.1 s after their end.

Scale 2 for 30 minutes (`--scale 2 --duration 1800 --seeds 1`) is `valid`: 0.003% of releases and 0.000% of real packets late, and no late epoch. Memory is
1.19 GB a quarter of the way through and at the end. Saving takes 20 s.

On the Zen 3, at scale 1, with the versions in turns. The two sets ran on different guests.

| set | version | late releases, by seed | late real packets | verdicts |
|---|---|---|---|---|
| quiet | present | 0.030, 0.017, 0.006% | 0.001, 0, 0.003% | 3 `valid` |
| quiet | `first-working` | 0.32, 0.103, 0.069% | 0.053, 0.017, 0.002% | 1 `valid`, 2 `late` |
| noisy | present | 0.58, 1.9, 0.052% | 0.099, 0.81, 0.008% | 1 `valid`, 2 `late` |
| noisy | `first-working` | 83, 0.70, 8.3% | 75, 0.13, 6.2% | 3 `late` |

### Real packets

`bench/run real-error --cores 0-15 --scale K --seeds 1`: the time between tcpdump's captures at both interfaces, less the model's.

| scale | packets | count | early | p50 | p99 | p99.9 | worst |
|---|---|---|---|---|---|---|---|
| 1 | All | 1,758,531 | 0 | 11 µs | 45 µs | 113 µs | 0.5 ms |
| 1 | Within 250 ms of a slot change | 621,554 | 0 | 11 µs | 46 µs | 115 µs | 0.5 ms |
| 1 | A call beside the bulk TCP flow | 13,530 | 0 | 3 µs | 29 µs | 104 µs | 0.5 ms |
| 2.75 | All | 1,846,997 | 0 | 11 µs | 51 µs | 131 µs | 3.9 ms |
| 2.75 | Within 250 ms of a slot change | 641,011 | 0 | 11 µs | 52 µs | 135 µs | 3.9 ms |
| 2.75 | A call beside the bulk TCP flow | 13,853 | 0 | 3 µs | 33 µs | 120 µs | 0.7 ms |

`bench/run real-load --cores 0-15`: the most iperf3 traffic at which three 10 s runs are `valid`, with no synthetic load. `net.core.netdev_max_backlog` was 16384
and `net.core.wmem_max` 4194304.

| traffic | Gbit/s | k packets/s | p99 error | above that |
|---|---|---|---|---|
| One TCP flow | 7.0 | 611 | 102 µs | Not tried. On a 6 Gbit/s link it reached only 3.9 to 4.3 |
| Eight TCP flows | 3.0 | 359 | 158 µs | At 4 Gbit/s, one run of three is `late` |
| One UDP flow | 2.5 | 211 | 149 µs | 3 Gbit/s was asked for |
| Eight UDP flows | 8.0 | 664 | 97 µs | Not tried |
| Eight UDP flows of 100 B | 0.4 | 498 | 214 µs | Not tried |

### Other scenarios

`bench/run scenarios --cores 0-15 --duration 20 --scale 2`: one run of each. **All are `valid`**, at scale 1 too, and no epoch is late.

| scenario | M hops/s | late releases | late real packets | start | memory |
|---|---|---|---|---|---|
| The real Starlink catalogue | 393 | 0.007% | 0% | 0.5 s | 1.2 GB |
| Dilation 1 | 400 | 0.001% | 0% | 0.4 s | 1.1 GB |
| Flash crowds | 453 | 0.004% | 0.010% | 1.5 s | 1.3 GB |
| A city with 15% of the traffic | 380 | 0.020% | 0.020% | 0.4 s | 1.2 GB |
| Kuiper and Telesat | 261 | 0% | 0% | 0.9 s | 1.0 GB |
| Over 450,000 handovers in one epoch | 396 | 0% | 0% | 0.4 s | 1.1 GB |
| One shell | 309 | 0% | 0% | 0.5 s | 1.0 GB |
| Sticky handovers in 1 s slots | 405 | 0.001% | 0% | 1.4 s | 1.9 GB |
| Mixed sizes | 396 | 0% | 0% | 0.5 s | 1.3 GB |
| 42,000 satellites, 4 M terminals, 400 endpoints | 337 | 0% | 0% | 4.6 s | 4.7 GB |

The catalogue is also `valid` in three 60 s runs at scale 2, with 97.3% or more delivered: 38.0 M packets a second. Higher scales were not tried. On a noisy Zen 3, with a
slightly earlier version, two scenarios were `late` at scale 1: sticky handovers with 0.5 to 1.5% of releases, and 42,000 satellites with 24 to 100%.

## Several hosts

`skein run --cluster FILE --cores 0-4 --scale K`, on eight 8-core EPYC guests. Their network is a tunnel that runs on their own cores, and its quality changes from minute
to minute. The guests' speeds differ by a quarter. Late real packets are given as a share of those delivered. Between machines a real packet's last satellite is
booked early, which departs slightly from exact order.

**The honest load is scale 1.** Above it some runs are `valid`, up to scale 2, but no set of three. Runs of 60 s:

| scale | `--cores` | M packets/s | M hops/s | late releases, by seed | late real packets | latest release | verdicts |
|---|---|---|---|---|---|---|---|
| **1** | 0-4 | **19.3** | **197** | 0.022, 0.012, 0.017% | 0.027, 0.025, 0.027% | 150 ms | **3 `valid`** |
| 1, `first-working`, in turns with the row above | 0-4 | 19.3 | 197 | 0.025, 0.049, 0.060% | 0.40, 0.43, 0.17% | 186 ms | 3 `late` |
| 1.25 | 0-4 | 24.1 | 247 | 0.065, 0.044, 0.028% | 0.176, 0.090, 0.056% | 107 ms | 2 `valid`, 1 `late` |
| 1.25 | 0-5 | 24.1 | 247 | 0.045, 0.044, 0.064% | 0.060, 0.095, 0.182% | 42 ms | 2 `valid`, 1 `late` |
| 1.5 | 0-4 | 28.9 | 296 | 0.018, 0.107, 0.126% | 0.034, 0.357, 0.054% | 123 ms | 1 `valid`, 2 `late` |
| 1.5 | 0-5 | 28.9 | 296 | 0.054, 0.026, 0.044% | 0.083, 0.052, 0.139% | 83 ms | 2 `valid`, 1 `late` |
| 2 | 0-5 | 38.6 | 395 | 0.032, 0.451, 0.113% | 0.048, 0.508, 0.251% | 712 ms | 1 `valid`, 2 `late` |

At scale 1 the real packets' p99 error is 12 to 14 µs, against 560 to 570 for `first-working`. In single 15 s runs with `--cores 0-5`, scale 2.5 has 0.5% of releases late
and scale 3 has 6.8%. With `--cores 0-6`, which leaves one core for the tunnel and the applications, scale 2.5 has 7.4%.

**That is 1.1 to 1.7 times one machine's honest load, not five times.** Each of the eight alone, with `--cores 0-6` and three runs of 60 s:

| scale | M packets/s | machines with 3 `valid` | `valid` runs | late releases |
|---|---|---|---|---|
| 0.6 | 11.6 | 7 of 8 | 23 of 24 | 0 to 0.033%, and once 1.9% |
| 0.9 | 17.3 | 2 of 8 | 12 of 24 | 0 to 12% |

Five times would be scale 3 to 4.5. A host of a cluster has two or three workers where a lone machine has up to five, since the mesh and the tunnel need cores. A cluster is also late
whenever any of its machines is: the guest that failed alone at scale 0.6 had the most late releases in 14 of the 18 runs of the present version above.

### What the network needs

Single runs of 12 s at scale 1, with delay or a cap added to every host's link.

| added | late releases | late real packets | verdict |
|---|---|---|---|
| 1 ms each way | 0.037% | 0.096% | `valid` |
| 2 ms | 0.086% | 0.28% | `late` |
| 3 ms | 0.60% | 1.7% | `late` |
| a cap of 1 Gbit/s, two runs | 0.101, 0.077% | 0.41, 0.086% | `late`, `valid` |
| a cap of 0.5 Gbit/s, for 8 s | 19% | 75% | `late`, by up to 7 s |

| for a `valid` run | why |
|---|---|
| One-way delay under about 4 ms for 99.9% of messages | 99% of synthetic crossings are known 3 ms ahead, and 1 ms of lateness is allowed. A real packet's last crossing has a downlink of 1.8 ms or more, up to 2 ms of early booking, and that 1 ms |
| A best round trip well under 2 ms | A real packet between endpoints on different hosts is held for about half of it, which counts as lateness. Each of Halyard's pairs shares a host |
| Over 1 Gbit/s a host, at scale 1 | Hosts send 0.16 to 0.6 Gbit/s, the download included, and [detours](../../src/cluster/mesh/README.md#detours) add bursts |

### Losing a host

One of the eight killed 14 s into a 30 s run at scale 1, twice, with a different host each time. The run is `degraded`, and paths that avoid the host stay on time.

| | before | from a second before the kill |
|---|---|---|
| Survivors' late releases | 0.005, 0.005% | 0.004, 0.006% |
| Late among delivered real packets | 0.011, 0.008% | 0.007, 0.013% |

### On one machine

Hosts on one machine have no network between them, so this shows what sharding itself costs. `bench/run honest-load --hosts N --cores LIST --duration 20`:

| hosts | cores each | scale | late releases, by seed | late real packets | verdicts | a single 12 s run above that |
|---|---|---|---|---|---|---|
| 1 | 6 | 0.75 | 0, 0.052, 0% | 0, 0.012, 0% | 3 `valid` | Scale 1: 0.4% late |
| 4 | 6 | 2 | 0.070, 0.039, 0% | 0.001, 0.010, 0% | 3 `valid` | Scale 2.5: 28% |
| 2 | 12 | 2 | 0, 0, 0% | 0, 0, 0% | 3 `valid` | Scale 3: 0.07%, and 0.3% of real packets |
| 8 | 3 | 1 | 0.035, 0.025, 0.072% | 0.20, 0.17, 0.26% | 3 `late` | |

So four small hosts carry 2.7 times what one does, and the network is not the only limit on scaling. Larger machines, which give a smaller share of their cores to
the mesh, the edge and link state, have not been measured in a cluster. Thirty-two hosts on one machine work, but each takes 630 MB, and on a Xeon they needed 12.5 s to start.

## Parts

On one core, except the last.

| what | figure | command |
|---|---|---|
| Hops a second on a 10-hop torus | skein 76 M; namespaces with veth and tbf 0.77 M; ns-3 0.39 M | `bench/run torus` |
| Hops a second of CPU on Halyard, everything counted | 46 M; `first-working` 37 M | `bench/run offline --scenario halyard --scale 0.5 --workers 1` |
| A release area scanned whole every 80 µs | Falls behind from 100,000 packets in flight; 31% late at 400,000 | `bench/run full-scan` |
| Link state for a slot and its epochs | Halyard 37 ms; real Starlink 51 ms; 42,000 satellites 470 ms | `build/bench/linkstate_bench` |
| Merging a result, on 16 cores | 60 s of Halyard in 0.6 s; 30 minutes in 14 s and 300 MB | `build/bench/merge_bench` |
