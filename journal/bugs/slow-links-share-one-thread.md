# Slow links share one thread

**Symptom.** 64 downloads of 2 Gbit/s in all were `late` on 16 cores, with 97% of their packets or more, while 14 cores were idle. At two or three times that rate they could be `valid`. [The release's timing](../logs/figures-of-0.5.0.md) found it, on the lowest step of a ladder.

**Cause.** `edge_threads_wanted` gave one thread, unsteered, to terminals whose rates added up to 2 Gbit/s or less. It assumes that they are few, and rarely full at once. That thread carries about 65,000 packets a second, which downloads of 0.5 Gbit/s already make. Release 0.4.0 has the same ceiling.

**The threshold then became 1 Gbit/s.** Two plans took turns above it, for 5 s with seeds 9301 to 9303. The hypervisor took 0.7 to 1.1 s from each run of the first seed, 0.1 to 0.5 s from the second's, and at most 0.01 s from the third's.

| plan | Gbit/s | threads, with the worker | real packets late, % | `valid` |
|---|---|---|---|---|
| A thread for each 750 Mbit/s | 1.5 | 3 | 6.4, 8.2, 0 | 1 of 3 |
| | 2 | 4 | 3.6, 0.30, 0 | 1 of 3 |
| **At least four, as a fast link gets** | 1.5 | 5 | 1.9, 0.034, 0 | 2 of 3 |
| | 2 | 5 | 1.4, 0.076, 0.003 | 2 of 3 |

Eight terminals of 200 Mbit/s that only ping were then steered too. Their p99 error went from 20 to 34 µs in a quiet pair of runs, and from 147 to 113 in a noisy one.

**Fix.** The edge has a thread for each 200 Mbit/s, and those that the real load does not need sleep. If it could need more than the host has, or than four, it is steered. [The design](../downloads-on-four-cores.md) has the figures.
A first version gave 64 downloads of 15 Mbit/s four unsteered threads. They carried twice as much, and were still `late`. They are now steered, and their verdict has not been timed since.

**Checked** afterwards with the old open test's load, 64 downloads of 15 Mbit/s on 16 cores of a quiet EPYC guest, in turns. 60c2cf0a was `late` six times, with 85 to 96% of its packets late. 220b3909 was `valid` six times, with 0 to 30 late of 271,000.

**Test.** `ThreadPlan.SlowLinksAreSteeredOrHaveThreadsEnough` and `TaskCrew.SpareThreadsSleepUntilTheirWorkComes`. The verdict needs a quiet machine, so `bench/downloads.py --flows 64` with `--set` for the rates measures that.
