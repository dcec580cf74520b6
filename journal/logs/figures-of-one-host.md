# One host's figures, run by run

## Since 0.3.0

**The goal was twice 0.3.0's honest load, and it is missed.** Runs of 6 s gained 1.24 times, and offline runs 1.16 times by their medians. For 60 s no gain is shown at all: none of d74b007's three runs was `valid`, and two of 0.3.0's were. On [a second guest](#scale-18-on-a-second-guest), neither version had a `valid` run.

d74b007 and 0.3.0 (b367377) took turns on one fresh 32-core EPYC guest, with Halyard and `--cores 0-15` unless a row says otherwise. At most 0.01 cores were stolen in any real-time run.
The search began at 0.68 of an offline run's scale. After a 60 s run that was not `valid`, the next seed ran 0.1 lower. "Late" is releases / real packets, in %, and "busy" is the threads' mean load.

| version | run | scale | verdict | M packets/s | M hops/s | late | latest release, ms | p99 error, µs | busy |
|---|---|---|---|---|---|---|---|---|---|
| d74b007 | 6 s | 2.0 | `valid` | 38.8 | 398 | 0.007 / 0 | 1.5 | 135 | 0.76 |
| | 6 s | 2.1 | `valid` | 40.7 | 418 | 0.059 / 0 | 2.3 | 140 | 0.81 |
| | 6 s | 2.2 | `usable` | 42.6 | 438 | 0.30 / 0 | 2.9 | 159 | 0.86 |
| | 60 s, seed 1 | 2.1 | `usable` | 40.5 | 415 | 0.41 / 0.031 | 7.3 | 140 | 0.83 |
| | 60 s, seed 2 | 2.0 | `usable` | 38.6 | 396 | 0.18 / 0.017 | 7.7 | 137 | 0.80 |
| | 60 s, seed 3 | 1.9 | `usable` | 36.7 | 376 | 0.11 / 0.011 | 7.6 | 134 | 0.76 |
| | 28 cores, 6 s | 2.5 | `valid` | 48.4 | 498 | 0.068 / 0.002 | 4.3 | 139 | 0.55 |
| | 28 cores, 6 s | 2.7 | `valid` | 52.3 | 537 | 0.013 / 0.004 | 2.6 | 158 | 0.65 |
| | `varying-link`, 6 s | 2.0 | `usable` | 36.4 | 273 | 2.3 / 0 | 6.3 | 104 | 0.72 |
| | The same again | 2.0 | `usable` | 36.4 | 273 | 0.94 / 0 | 6.2 | 104 | 0.68 |
| 0.3.0 | 6 s | 1.6 | `valid` | 31.0 | 319 | 0.086 / 0 | 4.2 | 179 | 0.77 |
| | 6 s | 1.7 | `valid` | 33.0 | 339 | 0.029 / 0 | 1.4 | 212 | 0.81 |
| | 6 s | 1.8 | `usable` | 34.9 | 358 | 0.29 / 0.007 | 5.3 | 250 | 0.86 |
| | 60 s, seed 1 | 1.7 | `valid` | 32.8 | 336 | 0.077 / 0.005 | 6.2 | 193 | 0.84 |
| | 60 s, seed 2 | 1.7 | `late` | 32.8 | 337 | 0.77 / 0.15 | 7.7 | 240 | 0.84 |
| | 60 s, seed 3 | 1.6 | `valid` | 30.9 | 317 | 0.036 / 0.004 | 6.9 | 158 | 0.76 |
| | 28 cores, 6 s | 2.1 | `usable` | 40.7 | 418 | 0.18 / 0.005 | 4.4 | 164 | 0.64 |
| | 28 cores, 6 s | 1.9 | `valid` | 36.8 | 378 | 0.001 / 0.001 | 1.1 | 142 | 0.59 |
| | `varying-link`, 6 s | 2.0 | `late` | | | 99 / 100 | 2,483 | | 0.99 |
| | `varying-link`, 6 s | 1.7 | `late` | | | 99 / 100 | 1,444 | | 0.99 |

All six 60 s runs passed their replay, on 28 cores.

Offline at scale 2.5 for 3 s, d74b007 made 611, 614 and 627 M hops a second, and 0.3.0 made 529, 530 and 539. The first runs on the guest, before the search, made 598 and 468. All eight have one digest.

**The wrong guess was that 6 s find the scale for 60 s.** They were at least 0.3 too high for d74b007, and steps of 0.1 used up the three seeds before reaching a `valid` run. Its trend suggested 1.8, which was run next.

**The late releases may not be noise.** Seconds 19, 54 and 55 were late with all three seeds, and 22 with two, so something in the scenario at those times is the likely cause. A short run never meets them. It was not looked into.
At a busy of 0.76, d74b007 also had three times 0.3.0's late releases, in one run each. Its real packets' p99 error is lower in every 60 s run.

### Scale 1.8, on a second guest

**Scale 1.8 did not hold: two seeds were `late`, and one `usable`.** 0.3.0 was `late` with all three at 1.6, where it had been `valid` on the first guest.

da65e6d and 0.3.0 took turns on another fresh 32-core EPYC guest, in the order below, for 60 s with `--cores 0-15`. Scales and seeds were fixed beforehand, and no run was repeated.
After each run and its replay, an offline run at scale 2.5 for 3 s gauged the guest. Its rate is 1.50 G hops over a time printed to 0.1 s, so it is good to about 2%. "Stolen" is the run's `stolen_ns`.

| version | seed | scale | verdict | M packets/s | M hops/s | late | latest release, ms | p99 error, µs | busy | stolen, s | offline, M hops/s | seconds with most late releases, worst first |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 1 | 1.6 | `late` | 30.8 | 316 | 14 / 3.3 | 11.5 | 3,124 | 0.94 | 1.95 | 420 | 31, 33, 28, 22, 27 |
| da65e6d | 1 | 1.8 | `late` | 34.7 | 356 | 5.1 / 0.86 | 8.8 | 863 | 0.91 | 1.75 | 500 | 52, 18, 17, 16, 49 |
| 0.3.0 | 2 | 1.6 | `late` | 30.9 | 317 | 24 / 6.9 | 23.5 | 9,419 | 0.96 | 1.97 | 420 | 25, 21, 38, 51, 52 |
| da65e6d | 2 | 1.8 | `late` | 34.7 | 357 | 4.2 / 0.69 | 12.1 | 558 | 0.89 | 0.74 | 520 | 20, 4, 21, 22, 5 |
| 0.3.0 | 3 | 1.6 | `late` | 30.9 | 317 | 4.6 / 0.80 | 12.5 | 894 | 0.91 | 0.45 | 500 | 13, 45, 12, 43, 42 |
| da65e6d | 3 | 1.8 | `usable` | 34.7 | 356 | 0.103 / 0.008 | 6.7 | 132 | 0.74 | 0.03 | 600 | 19, 24, 55, 58, 37 |

No replay found a difference or timed out: each exited as its run's verdict did. All six offline runs have one digest.

**The guest was slower than the first, and sped up as the runs went on.** Offline, both versions began about a fifth under their rates on the first guest, and only the last run came near.
da65e6d had fewer late releases than 0.3.0 with each seed, at 1.125 times the load. But it ran second in each pair, which the drift favours, so these runs give no ratio.

**The one quiet run missed too, with 0.103% against a limit of 0.1%.** Seconds 19 and 24 hold 78% of its late releases, and 54 and 55 were late again.
So 19, 54 and 55 have been late in all four quiet runs, on two guests, at scales 1.8 to 2.1. Without second 19 this run would have had 0.061%. The cause is still unknown, and is the next thing to look for.

## For release 0.3.0

"Main" is f278f15 unless another commit is named, and 0.2.0 is f811ea2. Each section is one fresh 32-core Zen 3 guest, with `--cores 0-15` and Halyard unless it says otherwise.
Versions took turns. A cell is late releases / late real packets, in %. "Busy" is the threads' mean load, and "stolen" is in cores. Only the 60 s runs were replayed.

### Honest load, first guest

The machine's default congestion control was set to CUBIC, since 0.2.0 has no key for it. The search used 8 s runs and steps of 0.1.

| version | scale | late | busy | stolen |
|---|---|---|---|---|
| main | 1.6, 1.5, 1.4, 1.3, **1.2** | 2.4 / 0.45, 1.5 / 0.36, 43 / 20, 0.011 / 0.19, **0.003 / 0.009** | 0.91, 0.91, 0.96, 0.81, 0.69 | 0.05, 0.27, 4.15, 0.27, 0.02 |
| 0.2.0 | 1, 0.9, 0.8, **0.7** | 0.13 / 0.005, 0.23 / 0.38, 0.24 / 0.76, **0.043 / 0.097** | | 0.05, 0.58, 0.88, 0.18 |
| a1a6ed0 | 0.9, 0.8, 0.7, **0.6** | 0.32 / 0.12, 0.51 / 1.5, 0.40 / 0.81, **0.090 / 0.007** | | 0.10, 1.38, 0.76, 0.02 |

The hypervisor took much during the search, so all three are probably too low. The runs of 60 s were all `valid`, and replayed identically:

| version | scale | seeds 1, 2, 3 | latest release, ms | p99 error, µs | stolen |
|---|---|---|---|---|---|
| main | 1.2 | 0.061 / 0.052, 0.013 / 0.007, 0.022 / 0.017 | 7, 5, 5 | 259, 168, 220 | 0.11, 0.02, 0.06 |
| 0.2.0 | 0.7 | 0.020 / 0.016, 0.015 / 0.022, 0.012 / 0.006 | 3, 2, 7 | 146, 151, 109 | 0.08, 0.09, 0.01 |

| afterwards, 8 s each | main | 0.2.0 |
|---|---|---|
| Offline at scale 2.5 for 3 s, M hops/s (a1a6ed0: 306, 308, 313) | 401, 450, 485 | 357, 398, 341 |
| No `--cores` | 0.098 / 0.002 at 1.2; 0 / 0 at 0.96 | 0.57 / 0.14 at 0.7 |
| Scale 0.6, twice | 0 / 0, with p99 121 and 135 µs | 0 / 0, with 81 and 109 µs |
| `--cores 0-27`, 0.1 to 0.2 stolen | 0.63 / 0.36 at 2.4; 0.30 / 0.053 at 2.1 | 0.003 / 0.034 at 1.2 (6 s) |
| That with `--hosts 4` | 40 / 28 at 1.6 | |

### Honest load, second guest

Main is 6e018f6, and both had CUBIC. At most 0.01 cores were stolen, but for 0.06 in the one `late` run. In runs of 8 s, 0.2.0 had 0.014 / 0 at scale 1, and 0.25 / 0.053 at 1.1. Main had 0.016 / 0.003 at 1.5, and for want of time was tried no higher.
The runs of 60 s were all `valid`, and replayed identically:

| version | scale | M packets/s | seeds 1, 2, 3 | latest release, ms | p99 error, µs | busy |
|---|---|---|---|---|---|---|
| main | 1.5 | 28.9 | 0.046 / 0.003, 0.022 / 0, 0.009 / 0 | 5, 2, 2 | 180, 155, 147 | 0.77, 0.74, 0.73 |
| 0.2.0 | 1 | 19.3 | 0.045 / 0, 0.027 / 0, 0.037 / 0.001 | 3, 2, 5 | 130, 130, 131 | |

### Scenarios and cores, on a quiet guest

Main is e1fa4f9, with CUBIC, and 0.2.0 had the machine's BBR. One run of 5 s each, at scale 1.3. Every run of 0.2.0 was `late`.

| scenario | main | busy | 0.2.0 |
|---|---|---|---|
| `dilation-1` | 0 / 0 | 0.69 | 0.70 / 0.72 |
| `flash-crowds` | 0 / 0 | 0.56 | 2.7 / 0.005 |
| `hot-city` | 0 / 0 | 0.65 | 1.4 / 0.22 |
| `mixed-sizes` | 0.015 / 0.045 | 0.76 | 72 / 91 |
| `other-cities` | 0 / 0 | 0.64 | 12 / 9.3 |
| `other-shells` | 0 / 0 | 0.56 | 0.046 / 0.74 |
| `short-calls` | 0.001 / 0 | 0.68 | 7.6 / 4.0 |
| `single-shell` | 0 / 0.040 | 0.59 | 0.20 / 0.88 |
| `sticky` | 0.047 / 0 | 0.68 | 3.4 / 0.32 |
| `storm` | 0.007 / 0 | 0.63 | 1.0 / 0.24 |
| `bulk-flows` | **0.001 / 1.9** | 0.72 | 0.65 / 15 |
| `catalogue` | **40 / 6.1** | 0.79 | 70 / 45 |

`growth` at scale 0.5 for 3 s was 0 / 0 and 0.34 busy. `split-calls` needs several hosts, and was not run.

| Halyard, 6 s | scale | late | busy |
|---|---|---|---|
| 16 cores | 1.4, 1.7 | 0 / 0, 0.012 / 0 | 0.65, 0.78 |
| 28 cores | 1.4, 1.8, 2.2 | 0.49 / 0.20, 0.007 / 0, 0.039 / 0 | 0.47, 0.61, 0.66 |
| 28 cores, four hosts | 1.4, 1.8, 2.2 | 0.020 / 0.010, 2.6 / 0.51, 36 / 21 | 0.68, 0.77, 0.90 |

Offline on 28 cores, one host made 702 and 773 M hops a second, and four 482 and 520: 0.68 of it. 0.2.0 had 557 and 585, and 465 and 454: 0.80. One host gained more than four did. Each host keeps a core for link state, so four have 24 threads to one's 27.

One TCP flow on a 6 Gbit/s link, for 4 s, all `valid`: 5.43 Gbit/s with CUBIC (p99 87 µs), and 5.00 with BBR (142 µs). 0.2.0 had 5.07 with BBR (98 µs).

### On a noisy guest

Main is df71f88, with CUBIC unless named, and 0.2.0 had BBR. Runs are of 3 to 8 s.

| run | main | stolen | 0.2.0 |
|---|---|---|---|
| `catalogue` at 1.3 | 57 / 17 | 0.02 | |
| `bulk-flows` at 1.3; with BBR | 4.6 / 17; 11 / 29 | 0.01; 0.05 | 26 / 40 |
| `growth` at 1.3 | 2.2 / 3.2, 0.94 busy | 0 | 97 / 98 |
| Scale 0.1 | 0.002 / 0, p99 59 µs | 0 | 0.003 / 0, 49 µs |
| Scale 0.75 | 0.61 / 2.1 | 0.29 | 25 / 24 |
| Scale 1.7, 1.9 | 0.44 / 0.048, 68 / 48 | 0, 0.01 | |
| 28 cores at 2.4, 2.7 | 59 / 38, 67 / 64 | 1.1, 0.66 | |
| Four hosts at 1.6 | 69 / 71 | 0.07 | |

In `bulk-flows` the first late packets are acknowledgements for the server with two downloads, from 1.85 s. The likely cause is that the server's TCP sends inside our delivery of each. That is not mended, nor is the cause in `catalogue` known.

### Real packets at a light load

An 8-core Zen 5 guest with `--cores 0-6 --scale 0.1`, for 10 s, in turns. All were `valid`.

| version | p99 error, µs | latest release, ms | 0.2.0 beside it |
|---|---|---|---|
| e1fa4f9 | 123, 97, 109 | 0.8, 0.7, 0.7 | 41, 29, 37 µs; 1.1, 1.0, 1.4 ms |
| a2684b8 | 32, 50, 40 | 0.7, 5.7, 0.7 | 29, 24, 40 µs; 1.0, 0.7, 1.2 ms |

With all threads alike, the spare one also drew births and took slabs, so a real packet could find every thread busy. It now serves only tasks, if it polls. A host with no spare core has none, and its p99 stays near 130 µs.
