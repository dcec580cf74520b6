# Nothing ended a long drain

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** After Ctrl-C and `skein stop`, a run with a queue of 30 s took that long to end, with no application left.

**Cause.** The queues drained in real time.

**Fix.** [After 5 s the rest drains as fast as the hosts can run it](../a-drain-takes-its-time.md).

**Test.** `test_a_long_drain_does_not_take_real_time`.
