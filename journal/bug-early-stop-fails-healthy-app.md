# Ctrl-C during a short stall marked a healthy application as failed

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Ctrl-C came while one host stood still for 0.3 s. The server on another host was stopped first, its iperf3 client exited with 1, and the result said that it had failed, in 5 of 16 tries.

**Cause.** An exit was excused from the scenario's `duration` on, for just this race, but not from the time of an early stop.

**Fix.** As a host finishes, it excuses every exit from the earliest stop that it has heard of, even one that came after its own. The last record of an application replaces an earlier one of its failure.

**Test.** `tests/system/test_early_stop.py`, and `FirstHost.ExitsAreExcusedFromAnEarlierStopThatItHearsAfterItsOwn`.

**Cost.** A stop for falling 5 s behind excuses nothing, since it is dated long before any application heard of it.
