# The wait for a slow host's relief excuses 30 s

**Who found it.** A model, in an independent check of changed promises.

**How it showed.** A run went on at 8.9 s behind, though promise 1 said that it stops at 5 s. The promise was then given an exception.

**Cause.** A move holds only from the clock's reading, and the run crawls to that time at the slow host's pace.

**Fix.** The excuse is deleted, so such a run stops at 5 s behind as any other does. It was `late` anyway, and its real packets had met seconds of false delay. A host that is 8 ms away, stalls for 80% of the time or has 4 Mbit/s is still relieved in time.

**Cost.** A run whose host suddenly becomes 30 ms away now stops, where it used to reach its end. For that reason the excuse had once been [taken out and put back](run-far-behind-is-not-stopped.md). To keep both, the move would have to hold from the run's own time.

These were weighed for that, and not built:

| option | why not |
|---|---|
| Move satellites in epochs that are settled already | The edge has sent real packets to their hosts by those epochs, and holds references to them |
| Stop the edge and the notices from settling epochs while the run crawls | A live event could then hold from before it was asked for, and a loss would take satellites down at other times. The crawl is nine times the arrears, so with 30 ms added even 0.5 s of them reaches the limit |

**Test.** `test_a_run_stops_at_five_seconds_behind_though_a_slow_host_is_to_be_relieved` in `tests/system/test_slow_machines.py`.

**A changed test.** `test_a_host_that_turns_slow_gives_all_its_satellites_away` required that very run, with 30 ms added, to reach its end. Its far host is now 8 ms away, and its assertions are the same.
