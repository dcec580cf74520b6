# Why the demo is often late on two cores

A larger cause was found later: [cores that halt](cores-that-halt.md).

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

**Later: what the late packets waited for.** The demo was `valid` in 1 run of 6, and blamed its applications. A trace of the scheduler gave each wait of a forwarding thread past 0.8 ms to whatever had its core.
In four traces of 11 to 15 s on a Zen 5 guest with Linux 7.3, those waits came to 30 to 50 ms in each:

| it waited | share |
|---|---|
| Behind the builder, whose epoch takes 1.5 ms | About half |
| Behind the host's own meters, which read `/proc` for 1 to 2 ms | About two fifths |
| Behind another forwarding thread, or for [a core that had halted](cores-that-halt.md) | The rest. In a bad hour the second was far larger |
| Behind an application | Under 1 ms |

The other core was idle for over half of such a wait. A woken thread that has had more than its share does not preempt, and nothing looks again until a tick, 4 ms later.
Every later wake-up goes to the idle core, and that core is idle too briefly to pull work over.

| tried | waits behind those two in 10 s, ms | real packets late, of 31,000 |
|---|---|---|
| As it was | 46 | 111, 243 |
| **A timer has them yield every 0.25 ms** | 2 | 21, 153 |
| That, with a slice of 0.1 ms | 22 | 35, 39, 137 |
| They sleep for a moment in place of yielding | 7 | 16, 331 |
| That, with the short slice | 7 | 77, 145, 406 |

The last figure in each row is of the traced run. Other work shared the guest, so the first column is the better guide. The second row is `Courtesy`. A thread stops yielding once that has cost it 1 ms, so a builder is not starved on a busy machine.
Yielding had been tried above, but while three builders still started together, which left no core to give.

**What failed.** A second thread that watched each lone one, and moved it to its own core when it stalled. It is in the history. Six runs each had 41 to 628 packets late without it, 93 to 521 with the two on opposite cores, and 46 to 329 with both free.
Looking twice as often gave 285 to 608. Its own wake-ups cost more than it saved, on cores that were already 55% busy.

**Wrong guess.** That applications were to blame, as the result said. That meter gives them any wait for a core, up to the time that they ran.
