# The wait for a slow host's relief excuses 30 s

**Who found it.** A model, in an independent check of changed promises.

**How it showed.** A run went on at 8.9 s behind, though promise 1 said that it stops at 5 s. The promise was then given an exception.

**Cause.** A move holds only from the clock's reading, and the run crawls to that time at the slow host's pace.

**Fix.** None yet. [Taking the exception out](run-far-behind-is-not-stopped.md) stopped runs that used to finish. The move would have to hold from the run's own time.

**Test.** The test in `test_wait_for_a_relief.py`, which is expected to fail.
