# A pause of 2.3 s was once only `late`

**Who found it.** A run of the tests.

**How it showed.** `test_a_pause_near_the_limit_is_either_late_or_a_loss[2.3]` expects a lost host, and once got a run that was whole and `late`.

**Cause.** There were two, each worth some milliseconds, and the run's logs were not kept to tell which it was. Silence was judged only at a tick, every 25 ms, so a peer that woke after its deadline but before the next tick was kept. And the test timed its pause from sending `SIGSTOP`, though a process's threads run on until the one that takes the signal has had a core.

**Fix.** A sign of life that comes after the deadline no longer counts, unless the judge itself has stalled. The tests time a pause from when the process has stopped.

**Test.** `Membership.APeerThatWakesBetweenItsDeadlineAndTheNextTickIsLost`.
