# A slot's start in the front

**Problem.** On eight guests, Halyard at scale 1 had 0.2 to 1.2% of its real packets late, all as slots started. The guess was cold routes, and the sort of 10,000 packets that tie.

## Where the time went

The worker was patched to read the cycle counter between a window's steps. This is 1e97ee6a with Halyard at scale 1 in real time, on a busy Zen 5 guest. Cells are µs in each ms, summed over the four slabs, and are means of nine slots.

| ms from a slot's start | all | the busiest slab | adopting it | taking copies in | sort | budgets | hops |
|---|---|---|---|---|---|---|---|
| -700 to -200 | 560 | 200 | 1 | 125 | 63 | 1 | 270 |
| 0 to 1 | 5,800 | 2,300 | 830 | 570 | 290 | **2,840** | 960 |
| 1 to 2 | 3,080 | 1,230 | 1 | 410 | 110 | **1,730** | 580 |
| 2 to 4 | 1,960 | 670 | 0 | 350 | 110 | **800** | 510 |
| 8 to 16 | 1,380 | 450 | 0 | 340 | 140 | 140 | 550 |
| 128 to 256 | 990 | 300 | 3 | 260 | 110 | 14 | 430 |

**The guess was wrong.** The sort was 5% of the first 4 ms. Half was finding budgets: every copy in flight walked its new route alone, and waited for memory at each of ten hops. Next came taking copies in, since each slab read all of them to find its own.

The feed was timed too, by `perf` offline with four workers. It had grown from 8% of their samples to **21%** with the approaches: walks for budgets 7.1, finding and copying packets 6.5, following approaches 3.9, summaries 1.4 and choosing 2. That explains why a lead carried less than was reckoned.

**The roofline.** The front has 20,000 hops a ms after a start, which is 520 µs at the background's 26 ns. The feed must look at each hop's router and write a copy for one packet in six, which is about 4%.

## What was changed

None of these changed a row of Halyard's `packets.csv`. The machine was shared, and like runs differed by a fifth or more.

| change | by itself |
|---|---|
| Up to 256 walks take each hop together | Budgets in the first 4 ms: 6.2 ms became 2.7. Offline, in three turns, 10.2, 14.9 and 9.7 became 2.5, 2.9 and 2.1 |
| A slab picks its copies with no branch | **Lost.** Taking copies in went from 167 µs a ms to 197. It waits for memory, and not for branches |
| The feed has a list for each slab | 195 became 114 |
| Budgets are kept while the hot buckets stay the same | With the walks above, 7.1% of the workers' samples became 5.7 |
| Approaches are followed for many packets together, and before any budget is looked up | Walks fell to 2.5%, but following rose. The feed: 21.6% became 20.1 |
| A copy is written in place, and its identity is fetched just ahead | 17.1%. Later runs, with more hot buckets, had 19 to 20 |

In all, the first 4 ms went from 12.8 ms of work to 7.8, and the busiest slab's from 4.9 to 3.2.

**Not built.** The front could run ahead of the clock by the shortest uplink's delay, which would nearly double the time that it has. But a packet would then pass a router before its time.

## In real time

By `bench/real_time_lead.py`, with `--cores 0-15` and a lead of 1 s, on three guests with 32 EPYC cores. These are all the runs. "Stolen" is what the hypervisor took from all cores. The first two guests' new builds had the patch that counts cycles.

| guest and build | run; seconds; seed | stolen, s | verdict | late real packets | least lead left |
|---|---|---|---|---|---|
| First, before the last two changes | Halyard at 1.8, 2.0 and 2.2; 20; 1 | 28, 50, 10 | `late` | 49%, 56%, 60% | Used up |
| | Mainsail at 0.02; 22; 1 | 3.1 | **`valid`** | 0.093% | 598 ms |
| | At 0.03, 0.05 and 0.07 | 20, 52, 11 | `late` | 0.41%, 38%, 51% | 350 ms, then used up |
| | At 0.05, with no lead | 6.4 | `late` | 0.15% | |
| Second: 1e97ee6a, then 1d45d6f6, in turns | Halyard at 1.6; 13; 1 | 171; 132 | `late` | 100%; 99% | Used up |
| | At 1.8; 13; 2 | 1.9; 0.6 | `late`; **`valid`** | 27%; 0.004% | Used up; 194 ms |
| | At 2.0; 13; 3 | 1.0; 1.2 | `late` | 26%; 46% | Used up |
| | Mainsail at 0.03; 9; 1 | 214; 1.2 | `late` | 100%; 0.69% | Used up |
| | At 0.04; 9; 2 | 1.0; 1.1 | `late`; **`valid`** | 0.115%; 0.048% | 599; 747 ms |
| | At 0.05; 9; 3 | 4.3; 0.6 | `late`; **`valid`** | 0.75%; 0.067% | Used up; 667 ms |
| Third, a1fe750e | Halyard at 1.6; 60; 31 to 33, named beforehand. Every worker was stopped for 200 ms. Each replay was identical | 90, 7.0, 3.0 | `late` | 75%, 23%, 20% | Used up |
| | At 1.7; 60; 31, with no stop and no replay | 0.5 | **`valid`** | 0.007% | 49 ms |

Offline with six workers, 5 s of Halyard took 4.7 and 4.6 s with no lead, and 5.8 and 5.6 s with one: **the feed costs 22%**. 1e97ee6a took 4.6 and 4.7, against 5.6 and 6.2. In the turn that was robbed of cores, it took 4.6 and 6.0, and the new build 7.7 and 9.1.

All of these ran before the buckets of [two](bugs/paced-pair-falls-into-step.md) [fixes](bugs/a-backlog-that-real-packets-had-drained.md) were made hot whatever the front's room. That adds work past 20 M hops a second, and was not timed.

`bench/lead_tcp.py --jobs 12` ran on the third guest, with seeds 1 to 3. All 48 runs were `valid`. Cells are means without a lead and with one. Replayed through the exact model, no run was over 0.006 ms or 0.33 points off.

| ring | Reno: Mbit/s; round trip, ms | BBR |
|---|---|---|
| `one` | 27.2, 27.1; 82.8, 82.5 | 55.5, 62.1; 94.8, 94.2 |
| `follow2` | 29.1, 28.5; 85.3, 85.0 | 92.2, 92.6; 84.1, 82.9 |
| `cross3` | 28.8, 28.8; 89.6, 89.2 | 37.1, 37.1; 129.3, 129.5 |
| `mixed3` | 28.7, 28.7; 89.3, 90.9 | 62.3, 61.5; 112.0, 115.9 |

BBR on `one` ran from 52 to 61 Mbit/s without a lead, and each run's own packets fared alike in both models.

## Managed queues, checked again

A moving sky had a managed queue on every link between satellites, and four listed pairs. Cells are the worst pair's errors over 20 seeds, in ms and points. Every run was `valid`.

| | a lead | the exact model, with real packets 40 µs later |
|---|---|---|
| CoDel, offered 110%; 80% | 0.001, 0; 0, 0 | 0.68, 1.3; 0.70, 0.9 |
| FQ-CoDel | 0.024, 0 | 2.4, 0.2 |
| DualPI2 | 0.40, 1.03, and means of 0.02, 0.04 | 0.59, 1.8 |

## When `check` says that a lead fits

It had applied lockstep's limits. One host kept its lead up to about 0.6 to 0.68 of its offline rate with 13 workers of 16, which is 73 to 84% busy before the feed. With slack, the mean of eight guests was 58 to 78% busy at its limit. So the limits are 80% and 70%, which are hopeful on a noisy machine. Without slack, hosts still wait for each other, and it stays 60%. The front's own work is not counted.

## What stands in the way

The aims were Halyard at 2.3, Mainsail at 0.1 for 120 s, and a feed under 12%. **All three are missed,** and Mainsail was not run for 120 s.

| obstacle | the measurement | what might cure it |
|---|---|---|
| The background's mean pace | All but two of the failures with a lead used it up. In the `valid` run at 1.8, the front was never 2 ms behind. 13 cores of 16, less 22%, are 0.67 of the offline rate, or scale 1.9. Halyard's slots around 25 s are dearer than its first | Have the plain hop say which packets took a hot link. Keep one byte for each tapped router and column, in place of the walks |
| Mainsail's real hops | 2,100 a ms, against 11,000 of copies, and the hops take 60% of the front's time | A short path through cold buckets |
| A light pair's phase | It lost 81.8% for 83.9% under `valid`, at a link that another full link fed at just its rate. Its nine links before were 30% full, and cold. With `hot = "25 %"` it is exact | Make every loaded bucket on the way to an overloaded one hot, if the feed can be made cheap enough |
