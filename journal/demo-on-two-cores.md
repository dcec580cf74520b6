# Why the demo is often late on two cores

**Problem.** Three hosts on two otherwise idle cores had 0.05 to 0.25% of real packets late, against a limit of 0.1%. Most were due 3.1 s before a slot.
A trace of the scheduler showed why: every host builds that slot at the same instant, and a builder holds its core for 2 to 5 ms at a time.

**Tried.** The builders' scheduling was changed from outside, with a slot every 0.5 s to magnify the effect. Three 10 s runs each, on an EPYC guest with
Linux 7.3 whose other cores were busy:

| builder | releases late, % |
|---|---|
| as it is | 0.49, 0.33, 0.37 |
| `SCHED_IDLE` | 0.32, 0.18, 0.29 |
| a 100 ms slice, by `sched_setattr` | 0.20, 0.14, 0.33 |
| that, with `SCHED_BATCH` and nice 19 | 0.11, 0.14, 0.14 |

The last is the best, but did not clearly help real packets, and beside other work such a builder might miss its epochs. That was not measured, so it is not used.

Yielding after each of a slot's tasks gave 3 `valid` demos of 6, against none of 6 beside them, but its other three were as late as any. It is not used either.

**Chosen.** The demo has 200 terminals in place of 2,000, with the same traffic, so its route tables are smaller. In alternate runs 4 of 4 were `valid`,
against 2 of 4. That is no cure: later, with more work on the other cores, 3 of 14 were.

**Wrong guess.** That the first touch of a huge page held the core. Four runs without huge pages were all `valid`, but six alternate pairs showed no difference.

**Later: a short slice for the threads that keep time.** The trials above lengthened the builders' slice. Under EEVDF it is the waking thread's own slice that decides whether it
preempts, and any user may shorten that to 0.1 ms. On sixteen separate guests with Linux 7.3, `taskset` to two cores, one 10 s run of each build on each:

| scheduler's threads | `valid` | releases late, median | latest release, median |
|---|---|---|---|
| default slice | 1 of 16 | 0.39% | 10 ms |
| 0.1 ms slice (3484c33) | 8 of 16 | 0.09% | 4.5 ms |

It is kept. It is still no cure, and does nothing before Linux 6.12.

**Later: the hosts build at different times.** With two slabs a thread, the demo exited 0 in 2 runs of 10, and f811ea2 in 3 of 10 beside it, on two cores of an 8-core Zen 5 guest.
A trace of 9 s counted the times that a worker was runnable for over 1 ms, and what ran in its place. One run each (6b138b5 and fe99b60 have the switches):

| builders | waits | of which behind a builder, ms |
|---|---|---|
| as they were | 35 | 63 |
| a 0.1 ms slice | 24 | 34 |
| that, with `SCHED_IDLE`, yielding every 0.1 ms, or workers that never yield, in five mixes | 13 to 28 | 11 to 27 |
| **each host's a third of an epoch after the last** | 1 | 1 |
| that, with a short slice or workers that never yield, in three mixes | 4 to 6 | 1 to 7 |

Three builders that start together take both cores, and one leaves the other free. No priority is lowered, so nothing starves beside other work. Hosts with cores of their own are not staggered.
In turns, the demo then exited 0 in 9 of 10, all `valid`, and f811ea2 in 6 of 10. The tenth had 0.101% of real packets late. The machine was quieter than in the first ten.

Comparing verdicts had shown nothing: 33 runs of those variants, four at a time, differed less than the same variant's runs did.
