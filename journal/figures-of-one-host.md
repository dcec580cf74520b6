# One host's figures, run by run

"Main" is f278f15 unless another commit is named, and 0.2.0 is f811ea2. Each section is one fresh 32-core Zen 3 guest, with `--cores 0-15` and Halyard unless it says otherwise.
Versions took turns. A cell is late releases / late real packets, in %. "Busy" is the threads' mean load, and "stolen" is in cores. Only the 60 s runs were replayed.

## Honest load, first guest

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

## Honest load, second guest

Main is 6e018f6, and both had CUBIC. At most 0.01 cores were stolen, but for 0.06 in the one `late` run. In runs of 8 s, 0.2.0 had 0.014 / 0 at scale 1, and 0.25 / 0.053 at 1.1. Main had 0.016 / 0.003 at 1.5, and for want of time was tried no higher.
The runs of 60 s were all `valid`, and replayed identically:

| version | scale | M packets/s | seeds 1, 2, 3 | latest release, ms | p99 error, µs | busy |
|---|---|---|---|---|---|---|
| main | 1.5 | 28.9 | 0.046 / 0.003, 0.022 / 0, 0.009 / 0 | 5, 2, 2 | 180, 155, 147 | 0.77, 0.74, 0.73 |
| 0.2.0 | 1 | 19.3 | 0.045 / 0, 0.027 / 0, 0.037 / 0.001 | 3, 2, 5 | 130, 130, 131 | |

## Scenarios and cores, on a quiet guest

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

## On a noisy guest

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

## Real packets at a light load

An 8-core Zen 5 guest with `--cores 0-6 --scale 0.1`, for 10 s, in turns. All were `valid`.

| version | p99 error, µs | latest release, ms | 0.2.0 beside it |
|---|---|---|---|
| e1fa4f9 | 123, 97, 109 | 0.8, 0.7, 0.7 | 41, 29, 37 µs; 1.1, 1.0, 1.4 ms |
| a2684b8 | 32, 50, 40 | 0.7, 5.7, 0.7 | 29, 24, 40 µs; 1.0, 0.7, 1.2 ms |

With all threads alike, the spare one also drew births and took slabs, so a real packet could find every thread busy. It now serves only tasks, if it polls. A host with no spare core has none, and its p99 stays near 130 µs.
