# Release 0.6.0 against 0.5.1 and the first working version

A model timed these in turns, with seeds that were fixed beforehand. Every run is here, or on the pages for [real packets](../the-edge-at-0.6.0.md), [the lead](../a-slots-start-in-the-front.md) and [the sample](../whole-flows.md).
"Stolen" is the seconds that the hypervisor took.

## Against a1a6ed0

A 32-core EPYC guest ran 08578039 and a1a6ed0, with `--cores 0-15`. Halyard ran for 60 s in real time, and at scale 2.5 for 4 s offline.

| version | seed | scale | verdict | releases late, % | stolen | offline, M hops/s | start-up, s |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 9601 | 1.6 | Not `valid` | 0.79 | 2.6 | 501 | 0.53 |
| | 9602 | 1.6 | `valid` | 0.03 | 0.7 | 550 | 0.46 |
| | 9603 | 1.6 | `valid` | 0.01 | 0.3 | 625 | 0.49 |
| a1a6ed0 | 9601 | 0.6 | `late` | 0.13 | 0.4 | 280 | 0.94 |
| | 9602 | 0.6 | `valid` | 0.02 | 0.2 | 423 | 0.86 |
| | 9603 | 0.6 | `valid` | 0.02 | 0.2 | 368 | 0.86 |

The scales are those that [0.5.0's search](figures-of-0.5.0.md) found, and no new search was made. Each replay of 0.6.0 gave the run's answer.

## Against 0.5.1

Another such guest ran 3441dda2 and 60c2cf0a, with seeds 9701 to 9703. Offline runs lasted 3 s, and are in M packets a second. Each seed gave one exact digest, in both releases and on any hosts. Runs on one host lost under 1 s to the hypervisor, and those on eight 1 to 6 s.

| | 0.5.1 | 0.6.0 | 0.6.0, with 20 ms of slack |
|---|---|---|---|
| Halyard at 2.5, on 16 cores | 52.4, 55.2, 55.6 | 49.1, 52.7, 51.5 | |
| Mainsail at 0.2, likewise | 60.0, 63.9, 64.9 | 58.5, 62.0, 63.8 | |
| Halyard at 4, on 32 cores | 78.8, 84.8, 84.9 | 80.0, 87.8, 86.5 | |
| On eight local hosts | 52.9, 55.0, 52.8 | 53.3, 54.1, 55.0 | 55.8, 61.3, 58.7 |
| Mainsail at 0.4, on 32 cores | 109.6, 100.7, 106.5 | 103.9, 109.3, 111.7 | |
| On eight local hosts | 60.8, 59.7, 61.7 | 65.2, 65.0, 63.6 | 73.2, 79.9, 74.8 |

**Halyard on 16 cores is 5 to 7% slower than in 0.5.1,** in every turn. That is over the 3% that an unused feature may cost, and its cause was not looked for.

| Halyard at 1.6 on 16 cores, for 15 s | verdicts | real packets late, of about 430,000 |
|---|---|---|
| 0.5.1 | `valid`, `usable`, `valid` | 1, 6, 0 |
| 0.6.0 | All `valid` | 32, 9, 0 |
| With a lead of 1 s | `late`, `valid`, `valid` | 49,873, 4, 2 |

None of these was replayed, and none lost over 0.1 s to the hypervisor.

## Eight guests

They had 8 cores each, and ran 86b412f9. That is before the last change to the lead, which keeps more buckets hot when the front has over 20 M hops a second.

Alone and offline for 5 s, with seeds 1 and 2, in M packets a second:

| | h0 | h1 | h2 | h3 | h4 | h5 | h6 | h7 | mean |
|---|---|---|---|---|---|---|---|---|---|
| Halyard at 1 | 31.7, 31.8 | 32.5, 29.9 | 26.3, 30.5 | 25.5, 27.7 | 31.3, 32.8 | 29.3, 29.2 | 22.4, 23.3 | 28.1, 29.1 | 28.8 |
| Mainsail at 0.1 | 25.3, 23.8 | 16.8, 22.5 | 20.7, 21.5 | 22.3, 30.0 | 24.6, 22.9 | 22.8, 22.6 | 17.2, 23.9 | 24.4, 21.4 | 22.7 |

Together and offline, with seeds 1 to 3:

| | 0.5.1, exact, 5 s | 0.6.0, 30 ms of slack, 8 s |
|---|---|---|
| Halyard at 6 | 78.9, 62.0, 86.4 | 113.0, 108.1, 115.0 |
| Mainsail at 0.5 | 71.9, 81.9, 64.9 | 151.7, 164.0, 165.1 |

In real time, with applications, a lead of 3 s and 30 ms of slack:

| scenario; seconds | seed | verdict | real packets late, % | the front's host; stolen from it | most stolen from another |
|---|---|---|---|---|---|
| Halyard at 1; 60 | 1 | `valid` | 0.046 | h0; 0.3 | 17 |
| | 2 | `valid` | 0.090 | h0; 0.3 | 14 |
| | 3 | `late` | 1.16 | h0; 9.9 | 21 |
| At 1.5; 20 | 1 | `valid` | 0.095 | h0; 0.3 | 1.6 |
| At 2; 20 | 1 | `late` | 1.36 | h1; 0.9 | 1.6 |
| At 3; 20 | 1 | `late` | 0.75 | h0; 0.3 | 1.6 |
| At 1.5; 60 | 1 | `late` | 1.12 | h1; 2.5 | 5.5 |
| | 2 | `late` | 0.83 | h1; 2.8 | 21 |
| | 3 | `late` | 0.34 | h0; 0.2 | 26 |
| Mainsail at 0.25, with no downloads; 35 | 4 | `late` | 55 | h0; 3.4 | 4.9 |

The two `valid` runs of 60 s passed their replays, with the same digests. In both, other guests lost over ten seconds, and the lead hid that.

**Faults.** Halyard ran at 0.75 for 45 s, with a lead of 6 s. The run was `degraded`, exited with 3, and was saved in three copies. Of 1,180,923 real packets none was early, 142 were late and 67,624 rough, and each had a fate.

| fault | lead that it cost |
|---|---|
| A host is paused for 1 s | 1.0 s |
| Eight busy programs on a host, for 8 s | Under 0.1 s |
| A host with 2,265 satellites is killed | 0.3 s |
| A host with 1,559 is cut off | 2.3 s |
