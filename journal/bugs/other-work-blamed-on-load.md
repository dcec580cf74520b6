# A wait for a core was put down to load

**Found by** a model, in a check of runs at their limits, after `test_applications_that_crowd_the_engine_out_are_named` had failed in CI.

**How it showed.** A load that needs a tenth of a core shared it with 40 other programs. The run was `late`, blamed `load` "with its busiest thread 100% busy", and advised a sample.

**Causes.**

1. A thread's load was the wall time of the rounds in which it had work, so time off its core counted as work.
2. A host that catches up is busy throughout. It did two seconds of the run in 44 and 49 ms, at 88 and 86%, and so was "full" in most of its late seconds. This cause showed only once the first was fixed.
3. The threads' waits for cores were read from `/proc` as seconds were recorded. A host that catches up only at its end records them after its threads have gone, and then found no wait. So with the rest fixed, the test still failed once, with `stalls`.
4. The test pinned itself to a core that three neighbouring tests could borrow. The applications then ran for under half of the time that the engine waited.

**Fix.** Each millisecond, a thread's work is the lesser of its wall time with work and its processor time. A second is full only if its work took 85% of a second of run time. The waits are those that the threads measured themselves. Results up to part format 9 keep the old rule, and so their blame. The test [owns its core](../tests-that-own-their-cores.md).

The balancer still goes by wall time, since a host that often loses its cores does get less done.

**Tests.** `test_a_wait_for_a_core_is_not_put_down_to_load`, `Blame.CatchingUpIsNoLoad` and `CrowdingMeter.NeedsNoThreadThatStillRuns`.

**Cost.** Offline, each thread now also reads its processor time once a millisecond.
