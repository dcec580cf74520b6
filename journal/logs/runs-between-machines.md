# Every run behind the figures for several hosts

8-core EPYC guests, whose network is a one-thread tunnel on their own cores. Halyard with 6 ms of access delay, `--sync exact` and no `--cores`, unless stated.
A cell is the share of real packets late, and in brackets the most that one host lost to its hypervisor, in cores. **Bold** is `usable`; every other run was `late`. Bold runs of 60 s replayed identically, except one that was not replayed.

The machines grew noisier through these 35 minutes. In the last 15, three of nine lost 0.25 to 1.9 of a core, and the lockstep test on the six quietest was over 7 ms behind for 6 to 80% of the time. So the later tables say more about the machines than about skein.
Reading a log on a guest can also stall its run for 5 to 10 ms, and was done up to twice in most runs of 60 s.

## One machine, 60 s (4cdc909)

With `--cores 0-6`. Five machines at once, each descending until seeds 1, 2 and 3 passed. None lost any time. They were those left over from the eight below, so they are not a random sample.

| machine | scale 1 | 0.9 | 0.8 | 0.7 | usable load |
|---|---|---|---|---|---|
| a | **0.000, 0.049, 0.002** | | | | 1 |
| b | **0.010**, 0.20 | **0.001, 0.012, 0.036** | | | 0.9 |
| c | 1.7 | **0.007, 0.010, 0.005** | | | 0.9 |
| d | **0.001, 0.083**, 0.51 | 0.104 | **0.001**, stopped | | under 0.9 |
| e | **0.022**, 2.5 | 0.93 | 0.78 | **0.001, 0.001**, stopped | under 0.8 |

Without `--cores` it was far worse, and those searches were stopped. Seed 1 on five machines: 26 to 100% late at scale 1, 1.8 to 100% at 0.9, 0.13 to 100% at 0.8 (four), and 54% at 0.7 (one).

## Eight machines, 60 s (4cdc909)

Each set was picked from ten or nine by two lockstep tests, which were over 1 ms behind for 0.6 to 9% of the time before the first set, and 6% just before the second.
Two tests in between, just after programs had been killed, gave 36 and 47%.

| set | scale | seed 1 | seed 2 | seed 3 |
|---|---|---|---|---|
| first | 2 | 5.3 (0.36) | **0.040** (0.01), not replayed | not run |
| second | 2 | 0.115 (0.01) | 0.31 (0.01) | **0.071** (0.01) |
| second | 1.5 | **0.075** (0.06) | 0.32 (0.07) | **0.081** (0.02) |

The hosts were 31 to 43% busy, and 1.1 to 2.2% of releases were late but for the first run's 15%. So stalls decided these runs, not load: 14 to 40 ms, a few times a minute. Up to 30% of the late packets came as the applications ended.
Another measurement may have shared the machines during the runs at 1.5. A search at scale 1 collided with it, and is void.

## Two and four machines, 20 s, seed 1

| machines | commit | scale 2 | 1.75 | 1.5 | 1.25 | 1 | 0.75 | 0.5 |
|---|---|---|---|---|---|---|---|---|
| 4 | 4cdc909 | 13 (0.02) | 2.5 (0.03) | 3.4 (0.03) | 2.0 (0.04) | 1.1 (0.07) | | |
| 4 others | bb87414 | 10 (0.06) | 2.0 (0.06) | 0.60 (0.03) | 0.53 (0.14) | 0.30 (0.07) | | |
| 2 | 4cdc909 | | | | 3.9 (0.01) | 0.61 (0.01) | 0.57 (0.02) | 0.28 (0.01) |
| 2 others | 4cdc909 | | | | 100 (0.02) | 44 (0.02) | 3.9 (0.01) | 0.59 (0.02) |
| 2 others | bb87414 | | | | 100 (0.07) | 18 (0.10) | 3.8 (0.13) | 3.1 (0.18) |

None passed. In one stall of 120 ms all three peers waited for one host whose own threads were running, which points to its tunnel. One more search on four was started and not read.
Two machines carry no more than one: each has six threads where a lone one has seven, and pays for crossings. Sixteen were not run.

## Runs of 10 s

Eight machines at 78f72d1, then the six quietest of nine at bb87414. Each line was run in turn with the others. f811ea2 had `--cores 0-5`, and does not record stolen time.

| run | eight: late releases | real packets | six: late releases | real packets |
|---|---|---|---|---|
| f811ea2, scale 1 | 41, 100% | 20, 100 | 43% | 7.9 |
| this version, scale 1 | 2.7, 23% | 0.103 (0.17), 11 (0.34) | 3.4% | 0.34 (0.15) |
| the lockstep test, over 1 ms behind | 2.5, 44% | | 22% | |
| frozen Halyard, scale 1 | 36, 98% | 24 (0.15), 100 (1.8) | 37% | 18 (0.15) |
| f811ea2, scale 2 | 100% | 100 | | |

| scenario | eight, scale 2 | six, scale 1.5 |
|---|---|---|
| `halyard` | | 1.4 (0.10) |
| `split-calls` | refused twice: a wrong host name in the script | 9.8 (0.22) |
| `other-cities` | 100 (1.9) | 6.3 (0.17) |
| `short-calls` | 100 (1.8) | 2.8 (0.13) |
| `bulk-flows` | 100 (1.1) | 14 (0.15) |
| `hot-city` | 100 (0.61) | 4.8 (0.44) |

## Offline, and 32 hosts

| run | M packets/s |
|---|---|
| Eight machines, scale 8, 5 s | 97 (0.20) at aa5b5c6; 76 (0.39) and 85 (0.23) on eight others at 78f72d1 |
| Each alone, scale 8 | 24 to 44, median 25.4; the others 24 to 34, median 26 |
| 32 hosts, four on each of eight machines, scale 1, 2 s | 6.7 (0.34), with one host's digest |

In real time, those 32 hosts fell 5 s behind at scale 0.5 and stopped (0.54). Each tunnel then carries 112 streams, about three times what its one thread can. 32 separate machines were not tried.

## The last runs, and what stalls a quiet machine

Eight machines, picked by how much time a sleeping and waking probe lost on each. 60 s, seed 1. Every run was `late`. Real packets late in %, and the most stolen cores:

| commit | scale 1 | 1.25 | 1.5 | 2 | 2.5 |
|---|---|---|---|---|---|
| a108200 | 33 (0.66) | 0.71 (0.24) | 0.42 (0.50) | 27.6 (0.37) | |
| db970f8 | 0.52 (0.10) | | 0.85 (0.26) | 0.32 (0.08) | 1.54 (0.08) |
| db970f8, other machines | | | 1.30 (0.18) | 0.60 (0.04) | |

Load explains little of this, so we logged every gap in every worker's loop. Short runs on noisy machines, at scales 2 to 3, were all 49 to 100% late, and one was void because two runs shared machines.

| seen or tried | outcome |
|---|---|
| Applications that started or ended kept a worker off its core for 10 to 25 ms | The machine is divided between workers and applications by default (d818d58). Gaps of 4 to 12 ms from other processes remain |
| One plane's move, on hosts 44% busy, made half of a run's late packets (20 s at scale 2.3: 0.46%, 0.01 stolen) | Planes move from 75% busy, not 60% (b88ae9b) |
| `SCHED_FIFO` for every thread; nice −20 | 19 to 23 s behind (0.5 to 0.8); 4.3 s behind (0.83). Only polling threads hurry (c1c2699) |
| Polling in place of naps | No help: five runs on noisy machines, all about 100% late (0.57 to 0.9) |

Dividing the machine was then timed in turns, 7 s at scale 2 on bc7e0db. The difference is within the noise, and it stays for what the log showed.

| cores | round 1 | 2 | 3 |
|---|---|---|---|
| divided | 61 (0.71) | 0.60 (0.11) | 0.049 (0.06) |
| only applications confined | 35 (0.51) | 0.14 (0.05) | 0.17 (0.09) |
| free | 0.34 (0.22) | 1.8 (0.03) | 0.021 (0.06) |

## Sixteen machines

db970f8, 20 s, with the client beside one host. They were all that we had, so none was chosen, and four lost 0.2 to 0.9 of a core. Every real packet was late. Hosts were 30 to 45% busy.
One earlier start was stopped at once, because idle hosts of another run shared its folders.

| scale | M packets/s | latest release | most stolen cores |
|---|---|---|---|
| 1 | 19.3 | 1.8 s | 0.89 |
| 2 | 38.7 | 3.9 s | 0.74 |
| 4 | stopped | 5 s | 0.53 |

## After the work on the exchange

Zen 5 guests with idle round trips of 0.9 to 4 ms. Each set of eight but the first was picked from 14 to 24 by round trip and stolen time, and grew noisy again within minutes. 8 s were left before each run.
The **floor** waits and sends as skein does, with 5.5 ms of lookahead, 3.8 across three cuts, and for scale 2 with 7.4 MB a second to each peer and five threads 30% busy. Its lateness is that of its worst host.
The pace is run time over wall time. Every offline digest was equal to 0.3.0's for the same scenario and length, where both were run.

### In turns with 0.3.0

Offline runs took 2 to 6 s of run time, and real-time runs 8 to 10. Sets A and B ran 0f0d719, which pinned seven threads offline. The others ran 983c214.

| set | run | this | 0.3.0 | floor |
|---|---|---|---|---|
| A | pace, scale 0.25 | 0.89 (2.25) | 0.72 (1.54) | 0.77 (2.60) |
| B | | 1.41 (0.47); with one thread 0.82 (1.70) | 0.88 (1.38) | 1.54 (0.67) |
| C | | 1.00 (2.51) | 0.65 (2.03) | 0.74 (2.43) |
| D | | 1.26 (1.17) | 1.10 (0.70) | 1.23 (1.26) |
| A | pace, scale 2 | 0.56 (1.16) | 0.66 (1.30) | 0.68 (1.18) |
| B | | 0.72 (0.65); with six threads 0.87 (0.86) | 0.78 (0.76) | 0.95 (0.66) |
| C | | 0.78 (0.81) | 0.86 (0.57) | 0.61 (1.76) |
| D | | 1.03 (0.42), 1.04 (0.38), 0.64 (1.39) | 0.85 (0.50), 0.96 (0.35), 0.84 (0.65) | 0.95 (0.53), 1.14 (0.31) |
| A | M packets/s, scale 8 | 69 (0.48) | 65 (0.66) | |
| B | | 64 (0.62) | 70 (0.28) | |
| C | | 67 (0.71) | 65 (0.55) | |
| D | | 69 (0.36) | 72 (0.29) | |
| four of D | | 51 (0.32) | 51 (0.09) | |
| two of D | | 28 (0.43) | 25 (0.31) | |
| A | pace, `close-planes` at scale 2 | 0.49 (0.54) | 0.55 (0.81) | |
| B | | 0.59 (0.16) | 0.63 (0.15) | |
| C | | 0.57 (0.65) | 0.53 (0.75) | |
| A | pace, `single-shell` at scale 2 | 0.40 (0.44) | 0.41 (0.53) | |
| A | real packets late, %, scale 2 | 100 (3.31) | 100 (2.95) | 99.8 (0.56) |
| B | | 99.8 (0.60) | 100 (1.70) | 11 (0.51) |
| C | | 99.8 (0.89) | 99.9 (1.51) | 99.7 (0.76) |
| D | | 99.8 (0.85) | 99.6 (0.62) | 93 (0.66) |
| four of D | the same, scale 1 | 0.54 (0.18) | 1.55 (0.20) | 0.91 (0.20) |

The floor was never near 0.1% in these turns, so no usable load was sought, and no fault was timed. Sixteen machines ran only the floor, which had a pace of 0.53 (2.11).

### Earlier, while tuning

Builds with stamps changed variant at each second: see [a frame's trip](../a-frames-trip.md). Where a run mixed variants, the figure is for all of it.

| build | run | outcome | floor before or after |
|---|---|---|---|
| 0.3.0, machines not picked | pace at 0.25; at 2 | 0.95 (1.12); 0.87 (0.72) | 1.50; 1.18 |
| the same | real time, scale 2 | 37% late (0.90) | not run |
| 0.3.0 | pace at 0.25; at 2 | 1.49 (0.30); 1.24 (0.17) | 2.15 and 2.39; 1.43 |
| stamps, before the changes | pace at 0.25 with four threads; at 2 | 1.64 (0.63); 1.20 (0.19) | as above |
| the same | real time, scale 2 | 1.4% late (0.34) | not run |
| the same | pace at 2, five threads; six | 1.27 (0.16); 0.94 (0.56) | 1.25; 0.84, and 0.86 to 1.07 with fewer bytes or less work |
| stamps, fb56097 | pace at 2; at 0.25 | 1.54 (0.05); 2.15 (0.20) | 1.46 at scale 2 |
| the same | real time, scale 2 | 1.2% late (0.30) | not run |
| the same, with no `--sync` | real time, scale 2. It chose loose order | 56% late (0.61) | 5.1% |
| the same | real time, scale 2 | 64% late (0.49) | 0.62% |
| stamps, ba9a361 | M packets/s at 8: six threads; seven; six | 66 (0.95); 73 (0.26); 78 (0.44) | not run |
| the same | real time, scale 1 | 5.3% late (0.81) | not run |
| before and after 5c7aafc | pace at 4 | 0.72 (0.40); 0.65 (0.73) | not run |

The run that was 64% late beside a floor of 0.62% is not explained. It stayed 20 to 90 ms behind for 7 s on hosts that were 52 to 62% busy, and its planes moved.

Four hosts on one machine against one were run five times at 983c214 and 0.3.0, but other work had most of that machine, and the runs are void.

## The summary that release 0.4.0 gave

8-core EPYC guests with round trips of 1 to 4 ms. Their network is a tunnel that runs on their own cores, and stalls decide these runs more than load does.
`skein run examples/halyard/halyard.toml --set terminal.access_delay=6ms --cluster FILE --scale K`, with `--offline` or `--sync exact`.

The **pace** is run time over wall time, offline. Under 1, a run cannot keep time. The **floor** is a program that only waits and sends as skein does.
These runs were taken in turns, each a few seconds long. The worst machine was losing 0.3 to 2.5 cores to its hypervisor, so compare the columns, and expect more of quiet machines.

| on eight machines | 2d2eab0 | 0.3.0 | floor |
|---|---|---|---|
| Pace at scale 0.25, twice | 1.0 to 1.3 | 0.65 to 1.1 | 0.74 to 1.2 |
| Pace at scale 2, four times | 0.64 to 1.04 | 0.84 to 0.96 | 0.61 to 1.14 |
| Pace of `close-planes` at scale 2, once | 0.57 | 0.53 | |
| M packets/s at scale 8, twice | 67 to 69 | 65 to 72 | |
| That on four machines; on two | 51; 28 | 51; 25 | |
| Real packets late at scale 2, twice | All | All | Over 90% |
| That on four quieter machines at scale 1, once | 0.54% | 1.6% | 0.91% |

A frame takes about 1.3 ms from one host's workers to another's, of which 0.3 ms is skein's.

**No usable load is established on several machines.** These figures are of release 0.3.0, on quieter machines:

| machines | usable load of 0.3.0 | real packets late |
|---|---|---|
| 1, with `--cores 0-6` | Scale 0.9, or 17 M packets/s: the median of five | At most 0.04% |
| 2 | None found, in runs of 20 s | At best 0.28% at scale 0.5, and 0.61% at 1 |
| 4 | None found, in runs of 20 s | At best 0.30% at scale 1, and 0.60% at 1.5 |
| 8 | Not shown for all three seeds. 4 of 14 runs at scales 1.5 and 2 were `usable` | 0.04 to 1.3%; 5.3% and 28% with a bad machine |

Eight such machines kept pace up to about scale 3, and ran 76 to 97 M packets/s offline. Sixteen were run only with noisy machines among them, and were `late`.

### Faults

Release 0.3.0 on eight machines, one run each.

| fault | scale | outcome |
|---|---|---|
| One pair is cut for 1.2 s | 1.5 | No real packet is over 18 ms late |
| One host is cut off for 1.6 s | 1.5 | Packets are up to 1.7 s late, and on time 4 s after it is back |
| One host goes silent | 2 | The others are 2.3 s behind when it is reported, and on time 3.4 s later |
| The same | 3 | They go on, but are still behind 13 s later |
