# The wait for a slow host's relief excuses 30 s

**Who found it.** A model, in an independent check of changed promises.

**How it showed.** A run went on at 8.9 s behind, though promise 1 said that it stops at 5 s. The promise was then given an exception.

**Cause.** A move holds only from the clock's reading, and the run crawls to that time at the slow host's pace.

**Fix.** None yet. [Taking the exception out](run-far-behind-is-not-stopped.md) stopped runs that used to finish. The move would have to hold from the run's own time.

0.5.0 behaved the same, and its page on placement said so; only its promise did not. A second look found no safe fix, and built none:

| option | why not |
|---|---|
| Move satellites in epochs that are settled already | The edge has sent real packets to their hosts by those epochs, and holds references to them |
| Stop the edge and the notices from settling epochs while the run crawls | A live event could then hold from before it was asked for, and a loss would take satellites down at other times. The crawl is nine times the arrears, so with 30 ms added even 0.5 s of them reaches the limit |
| Stop at 5 s, as promised | Runs that end whole today would stop, among them that of a fault test |

**Test.** The test in `test_wait_for_a_relief.py`, which is expected to fail.
