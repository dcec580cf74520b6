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
