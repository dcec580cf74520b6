# Release 0.4.2 against 0.4.1

Commit 17816e8 (0.4.1) took turns with 0.4.2, three times, with seeds chosen beforehand. Each section had a fresh 32-core AMD EPYC guest that ran nothing else, and names its commit of 0.4.2. Every run is here, in the order of its seeds. Stolen time is from `/proc/stat`, in ms, over all 32 cores and the whole command.

## Offline, on all 32 cores

Commit 1142e15, seeds 6201 to 6203. In M packets a second over runs of 3 s, by `measure` of `bench/sharding.py`. Each seed gave one digest for a scenario, in both releases and with any hosts or workers. A ratio is the median over that of one host.

| | hosts | 0.4.1 | ratio | stolen | 0.4.2 | ratio | stolen | aim |
|---|---|---|---|---|---|---|---|---|
| Halyard at 4 | 1 | 79.8, 89.5, 90.5 | | 420, 40, 30 | 89.4, 90.8, 82.3 | | 40, 60, 170 | |
| | 4 | 52.2, 60.4, 63.1 | 0.67 | 1430, 50, 20 | 62.7, 65.8, 60.0 | 0.70 | 140, 160, 420 | 0.8 |
| | 8 | 42.5, 44.5, 51.6 | 0.50 | 930, 60, 30 | 52.7, 54.1, 55.4 | 0.61 | 240, 1090, 400 | 0.68 |
| | 1, `--workers 24` | 71.5, 80.1, 82.7 | | 60, 10, 10 | 71.7, 69.6, 77.9 | | 20, 40, 0 | |
| close-planes at 4 | 1 | 86.8, 89.2, 93.3 | | 180, 40, 20 | 89.2, 90.0, 91.5 | | 90, 110, 80 | |
| | 4 | 57.7, 64.2, 63.7 | 0.71 | 320, 40, 30 | 62.0, 63.8, 64.3 | 0.71 | 130, 370, 90 | 0.8 |
| | 8 | 48.3, 51.4, 54.7 | 0.58 | 110, 20, 20 | 54.2, 53.9, 54.4 | 0.60 | 220, 160, 120 | 0.68 |
| | 1, `--workers 24` | 76.1, 83.3, 82.0 | | 20, 10, 10 | 82.4, 81.8, 86.0 | | 10, 10, 0 | |
| Mainsail at 0.4 | 1 | 106.0, 112.5, 111.2 | | 140, 30, 30 | 111.6, 102.5, 111.6 | | 40, 300, 20 | |
| | 4 | 70.9, 80.6, 78.6 | 0.71 | 250, 60, 70 | 71.9, 75.8, 79.2 | 0.68 | 790, 210, 110 | 0.8 |
| | 8 | 57.6, 57.2, 56.1 | 0.51 | 160, 90, 190 | 60.7, 66.1, 69.5 | 0.59 | 1550, 150, 80 | 0.68 |
| | 1, `--workers 24` | 93.5, 102.9, 100.9 | | 10, 20, 10 | 94.6, 101.7, 109.4 | | 30, 0, 10 | |

**Both aims are missed.** Eight hosts are 1.22 times as fast as before on Halyard and 1.16 times on Mainsail. Four hosts, one host, and eight on close-planes are within 0.4.1's range.

### True link rates

The scenario has the presets `starlink-gen2`, `starlink-gateways` and `starlink`, satellites of 96 Gbit/s, and 140,000 terminals within 1,500 km of 39 N, 95 W. They get 420 Gbit/s in packets of 1,300 B and send 42 Gbit/s in packets of 260 B. It ran with `--offline --cores 0-7 --set time.dilation=0`, for 1 s and for 5 s. A packet's cost is the difference in processor time over the difference in packets. The releases' digests agreed, and no time was stolen.

| | 0.4.1 | 0.4.2 | aim |
|---|---|---|---|
| ns of processor time a packet | 97.4, 95.1, 96.3 | 98.3, 96.9, 95.7 | 75 |
| M packets a second, over 5 s | 72.5, 74.0, 73.0 | 81.9, 82.8, 84.1 | |

**A packet costs what it did.** The run is 1.13 times as fast because it keeps eight cores busy, where 0.4.1 kept seven.

## Real time, on 16 cores

Commit 127be99, seeds 6301 to 6303, processor family 25, model 1. With applications and `--cores 0-15`, for 10 s. Late releases and late real packets are in percent.

| | release | verdicts | late releases | late real packets | stolen |
|---|---|---|---|---|---|
| Halyard at 2 | 0.4.1 | `late`, `usable`, `valid` | 6.88, 0.280, 0.077 | 0.510, 0.003, 0 | 730, 130, 50 |
| | 0.4.2 | `usable`, `valid`, `valid` | 0.957, 0.041, 0.053 | 0.012, 0, 0 | 220, 40, 40 |
| Halyard at 2.5 | 0.4.1 | all `late` | 99.5, 90.3, 23.4 | 100, 86.8, 2.75 | 200, 50, 40 |
| | 0.4.2 | all `late` | 76.3, 92.3, 58.1 | 38.3, 76.4, 26.5 | 70, 80, 50 |
| Mainsail at 0.03 | 0.4.1 | all `late` | 0.167, 0.002, 0.003 | 1.33, 0.303, 0.248 | 5170, 160, 100 |
| | 0.4.2 | `late`, `late`, `valid` | 0.065, 0.130, 0.087 | 0.138, 0.252, 0.058 | 700, 1880, 80 |
| Mainsail at 0.1 | 0.4.1 | all `late` | 83.9, 82.6, 81.0 | 83.4, 77.4, 76.3 | 4050, 640, 90 |
| | 0.4.2 | all `late` | 79.7, 73.6, 39.2 | 69.0, 47.1, 9.49 | 410, 110, 60 |

0.4.1's first turn lost the most time to the hypervisor, so it flatters 0.4.2. Mainsail has a smaller share of late real packets with every seed, but in the quietest pair at 0.03 it has more late releases: 0.087% against 0.003%.

These runs' digests cannot be compared, since real packets share the queues and differ from run to run. None was replayed.

## Halyard with equal workers, again

Its median above was 10% lower in 0.4.2, so it was timed again with `--workers 24`, at commit 9795ab6, with seeds 6401, 6411, 6402, 6412, 6403 and 6413. The digests agreed.

| | M packets a second | stolen |
|---|---|---|
| 0.4.1 | 60.9, 67.7, 67.5, 68.3, 71.4, 70.7 | 2590, 160, 90, 160, 20, 30 |
| 0.4.2 | 51.9, 43.1, 69.1, 70.1, 72.7, 67.6 | 8740, 16790, 100, 50, 30, 50 |

The four quiet pairs show no loss: their medians are 69.5 and 69.6.

## A whole Mainsail

`skein run mainsail.toml --scale 0.01`, with no other option, at commit 9795ab6: 120 s with seed 1.

The first attempt, on the last section's guest, was `late`: 3.77% of releases and 9.96% of real packets, with one epoch and 93 notices. The hypervisor took 467 s from the cores in 129 s, and the verdict named it as the cause. **Its replay matched all 34,928,618 real packets and the digest**, and took 229 s, after 14 s for `skein fetch`.

A second attempt, on a fresh guest, was also `late`: 3.93% of releases, the worst by 819 ms, and 5.2% of real packets. The hypervisor took 282 s in 128 s, and was named again. It was not replayed.

**So neither attempt shows that a whole Mainsail keeps time.** Stolen time may not be the only cause: the late epochs were in second 20 of the first attempt, and in seconds 20, 35 and 50 of the second, which are one slot apart. The second also kept 27 cores busy on average, with its applications. Next, time it on a machine with no hypervisor, with and without `--cores 0-15`.

[The builder was being starved](../a-core-for-the-builder.md), and with that mended a whole run was `valid`.

## What unused features cost

Commit 75e21b3 has no `[routing]`, own links, programs on satellites, several links or weather, and 75e125d has them all. They ran offline in turns on 16 cores, with seeds 8301 to 8303, and gave the same digests. In M packets a second:

| | hosts | without | with |
|---|---|---|---|
| Halyard at 3 | 1 | 53.5, 55.6, 59.9 | 50.0, 56.6, 56.1 |
| | 4 | 36.6, 42.7, 40.3 | 36.7, 41.1, 42.0 |
| Mainsail at 0.2 | 1 | 58.3, 67.2, 68.4 | 58.4, 64.1, 68.7 |
| | 4 | 39.1, 43.3, 44.9 | 39.3, 44.8, 49.9 |
| Processor seconds for all four | | 312, 277, 276 | 315, 278, 268 |

In all they cost under 1%. Halyard on one host was 6% slower in two pairs of three, so a loss there is not ruled out.
