# Release 0.5.0 against 0.4.0 and the first working version

A model that had written none of the code timed 0.5.0, 0.4.0 (47f0170) and a1a6ed0 in turns, oldest first, with seeds that were fixed beforehand. Each section had a fresh 32-core EPYC guest (Zen 3, Linux 6.18, BBR) that ran nothing else. Every run is here.

"Late" is releases / real packets, in %. "Stolen" is the seconds that the hypervisor took: in real time the sum of `stolen_ns`, and offline, or for a1a6ed0, from `/proc/stat` over all cores. Real-time runs had `--cores 0-15`.

## First guest: Halyard

0.5.0 is ad6bcc0. Runs lasted 60 s. The search began at scale 1.8, or 0.8 for a1a6ed0, and went 0.2 lower after a run that was not `valid`. So 1.7 was not tried.

| version | seed | scale | verdict | M packets/s | late | latest release, ms | p99 error, µs | busy | stolen |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 9101 | 1.8 | `usable` | 34.7 | 0.366 / 0.071 | 14.6 | 100 | 0.75 | 0.05 |
| | 9102 | 1.6 | `valid` | 30.9 | 0.037 / 0.006 | 4.9 | 81 | 0.63 | 0.07 |
| | 9103 | 1.6 | `valid` | 30.9 | 0.015 / 0.0003 | 3.1 | 93 | 0.64 | 0.05 |
| | 9104 | 1.6 | `valid` | 30.8 | 0.021 / 0.001 | 3.8 | 90 | 0.65 | 0.04 |
| 0.4.0 | 9101 | 1.8 | `usable` | 34.7 | 0.160 / 0.010 | 6.6 | 136 | 0.75 | 0.04 |
| | 9102 | 1.6 | `valid` | 30.9 | 0.041 / 0.006 | 6.0 | 121 | 0.64 | 0.05 |
| | 9103 | 1.6 | `valid` | 30.9 | 0.021 / 0.006 | 4.9 | 139 | 0.67 | 0.08 |
| | 9104 | 1.6 | `valid` | 30.8 | 0.025 / 0.0003 | 4.1 | 131 | 0.65 | 0.05 |
| a1a6ed0 | 9101 | 0.8 | `late` | 15.4 | 0.441 / 0.077 | 11.4 | 55 | | 0.49 |
| | 9102 | 0.6 | `valid` | 11.6 | 0.040 / 0.035 | 7.1 | 36 | | 0.29 |
| | 9103 | 0.6 | `valid` | 11.6 | 0.046 / 0.001 | 2.8 | 39 | | 0.28 |
| | 9104 | 0.6 | `valid` | 11.6 | 0.020 / 0.001 | 2.1 | 33 | | 0.18 |

All eight runs of the two releases passed their replays. a1a6ed0 has none.

**The honest load has not risen since 0.4.0,** and in the one pair at 1.8 the newer release had more late releases. The threads are only three quarters busy there. Second 19 had the most late releases in five of the eight runs, [as it had before](figures-of-one-host.md), and its cause is still unknown.

Offline for 4 s, with seeds 9101 to 9103, in M hops a second. At most 0.22 s was stolen from any run.

| | 0.5.0 | 0.4.0 | a1a6ed0 |
|---|---|---|---|
| Halyard at 2.5, on 16 cores | 580, 632, 613 | 527, 625, 591 | 284, 408, 394 |
| The same on 32 | 798, 878, 898 | 751, 962, 880 | 470, 554, 529 |
| Mainsail at 0.2, on 16 cores | 352, 425, 413 | 333, 354, 363 | |
| Its `startup_s` | 1.05, 0.97, 1.00 | 3.14, 3.02, 3.06 | |

The time is `waits.span_ns`, or for a1a6ed0 `wall_s` less `startup_s`. The two releases gave one digest for each seed. a1a6ed0's digests differ from theirs, and are the same on 16 and 32 cores.

## Second guest: quiet for one seed

0.5.0 is 94d089d, and the seeds are 9201 to 9203. From the second seed on, the hypervisor took much time.

Offline on 32 cores for 3 s, in M packets a second. Each seed gave one digest, in both releases and on any hosts.

| | hosts | 0.5.0 | stolen | 0.4.0 | stolen |
|---|---|---|---|---|---|
| Halyard at 4 | 1 | 93.9, 76.1, 70.5 | 0.4, 0.9, 2.7 | 92.8, 79.8, 53.4 | 0.1, 1.2, 12 |
| | 4 | 66.2, 51.4, 51.2 | 1.0, 6.9, 6.5 | 54.4, 47.7, 45.8 | 0, 4.9, 1.3 |
| | 8 | 57.3, 25.7, 41.8 | 0.3, 75, 9.3 | 40.5, 17.2, 32.2 | 0, 164, 18 |
| Mainsail at 0.4 | 1 | 110.5, 57.7, 80.5 | 0.2, 21, 4.5 | 127.7, 30.3, 58.1 | 0, 127, 23 |
| | 4 | 83.3, 50.4, 61.3 | 0.1, 23, 6.7 | 78.5, 44.1, 63.8 | 0.2, 46, 2.2 |
| | 8 | 66.3, 31.3, 52.8 | 0.4, 88, 9.1 | 44.7, 42.2, 45.3 | 0.2, 10, 0.3 |

`bench/large_sky.py`, offline on 16 cores, started in 1.94, 2.75 and 2.55 s and took 5.5 GB. 0.4.0 took 13.5, 18.0 and 15.0 s, and 6.4 GB, for the same digests.

The 64 downloads are `tcp-64` of `bench/run real-load`, for 5 s. Their rates include acknowledgements. Thread time is all forwarding threads' busy time in the last 4 s, over the packets delivered then.
Each seed climbed until 0.5.0 had two runs that were not `valid`, or 0.4.0 one. No replay found a difference.

| version | Gbit/s | threads | verdicts | thousand packets/s | real packets late, % | µs a packet | stolen |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 2 | 2 | All `late` | 65, 61, 42 | 97, 99.6, 99.6 | 30, 34, 46 | 0, 0.09, 1.7 |
| | 4 | 8 | `valid`, `late`, `late` | 490, 295, 338 | 0.036, 38, 33 | 10.5, 15.8, 14.8 | 0.03, 4.5, 3.9 |
| | 6 | 11 | `valid` | 712 | 0.011 | 10.9 | 0.02 |
| | 8 | 14 | `late` | 905 | 0.61 | 11.8 | 0.68 |
| 0.4.0 | 0.5 | 2 | All `late` | 65, 67, 67 | 48, 1.5, 1.6 | 31, 26, 25 | 0.01, 0, 0 |

The first row is [a bug in the plan of threads](../bugs/slow-links-share-one-thread.md).

| run | seed | verdict | real packets/s, thousands | late | stolen |
|---|---|---|---|---|---|
| 0.5.0, Mainsail at 0.03 for 24 s | 9201 | `valid` | 374 | 0.006 / 0.091 | 0.04 |
| At 0.04 | 9202 | `late` | 41 | 48 / 66 | 34 |
| At 0.03 | 9203 | `late`, and an application failed | 336 | 4.3 / 5.5 | 8.1 |
| 0.4.0, Mainsail at 0.01 for 8 s | All three | `late` | 105, 200, 108 | 76 to 79 / 92 to 94 | 1.6, 0.02, 2.7 |
| 0.5.0, 400,000 web users for 20 s | All three | `valid`, `late`, `late` | | 0.011, 0.78, 0.32 | 0.02, 4.0, 2.8 |

These runs of Mainsail were not replayed, and which application failed was not kept. The web users' replays found no difference.

## Third guest: noisy, and then quiet

0.5.0 is 88f5d0b, and the seeds are 9301 to 9303. Time ran out before 0.5.0's third turn. Each seed gave one digest, and no replay found a difference. The runs that compared plans of threads are on [that bug's page](../bugs/slow-links-share-one-thread.md).

| | hosts | 0.5.0 | stolen | 0.4.0 | stolen |
|---|---|---|---|---|---|
| Halyard at 4 | 1 | 31.2, 37.9 | 43, 19 | 25.5, 32.1, 90.4 | 77, 46, 0.2 |
| | 4 | 25.0, 67.8 | 66, 0.4 | 19.2, 30.3, 55.7 | 103, 14, 0 |
| | 8 | 20.7, 59.8 | 102, 0.3 | 17.1, 22.9, 37.2 | 106, 21, 0 |
| Mainsail at 0.4 | 1 | 31.6, 125.6 | 92, 0.5 | 24.9, 48.2, 115.2 | 161, 22, 0.1 |
| | 4 | 30.3, 89.7 | 96, 0.3 | 19.5, 35.9, 65.8 | 215, 20, 0.3 |
| | 8 | 25.5, 70.7 | 124, 0.2 | 20.4, 25.9, 50.0 | 159, 50, 0.1 |

On the second guest, one host of Mainsail had been 13% slower than 0.4.0 in the only quiet pair. Here the quiet runs went the other way by 9%, so no loss is shown, and none is ruled out.

| run | verdicts | thousand real packets/s | late, % | µs a packet | stolen |
|---|---|---|---|---|---|
| 0.5.0, 64 downloads at 4 Gbit/s | `late`, `valid` | 408, 518 | 18, 0 | 15.0, 8.1 | 2.3, 0 |
| At 6 | `late`, `valid` | 473, 715 | 37, 0.011 | 15.4, 8.5 | 4.3, 0 |
| 0.4.0, at 0.25 | `valid`, `late`, `valid` | 34, 34, 34 | 0.011, 0.50, 0 | 52, 54, 27 | 0.06, 0.01, 0 |
| 0.5.0, the web users | `valid`, `valid` | | 0.055, 0, of releases | | 0.84, 0.02 |

## Fourth guest: a whole Mainsail, and a controller

Only 0.5.0 ran, at 06bcf21. No replay found a difference.

| run | seed | verdict | thousand real packets/s | late | p99 error, µs | stolen |
|---|---|---|---|---|---|---|
| 64 downloads at 1 Gbit/s, on 2 threads | 9303 | `late` | 61 | 98, of real packets | 37,363 | 0 |
| At 6, with 11.3 µs a packet | 9303 | `late` | 681 | 0.55, of real packets | 619 | 0.06 |
| Mainsail at 0.02 for 120 s | 9401 | `late` | 377 | 0.028 / 0.121 | 487 | 1.4 |
| | 9402 | `valid` | 404 | 0.038 / 0.083 | 485 | 0.21 |
| | 9403 | `late` | 388 | 0.022 / 0.132 | 469 | 0.17 |

**The hypervisor does not explain the last row, or the second.** Mainsail's threads were 60% busy, and its real packets are at the verdict's limit on a quiet guest too. Scale 0.01 was not run again.

`bench/controller_load.py` then ran for 190 s on 8 cores, while Mainsail's three replays had the other 24. None of 189 answers or 1,900 epochs was late. It was `usable`, with 0.35% of releases and 8 of 17,356 real packets late, and its replay passed.

## Beside the aims

| | aim | measured |
|---|---|---|
| Halyard's honest load | Scale 2.5 | Missed: 1.6 |
| Mainsail with three seeds | Scale 0.1 | Missed: one seed of three at 0.02 |
| Real packets a second | 1 million | Missed: 712,000, in two runs of four |
| Thread time for one | 8 µs | Missed: 8.1 at best |
| Four local hosts over one; eight | 0.8; 0.68 | Missed: 0.70 to 0.75; 0.56 to 0.61 |
| 400,000 web users | `valid` | In three runs of five, and in all that lost under 1 s |
| A controller of 12,000 satellites | An hour | Not shown: 190 s |
| The large sky's start | 3 s | Met: 1.9 to 2.8 s |
