# One of two `cluster down` at once called saved runs unsaved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** In 2 tries of 59, one command printed `is not saved: no host answers` for runs that had three copies.

**Cause.** It asked for a run after the other command had stopped the hosts, and took the failure for the run's.

**Fix.** If no host is running any more, an earlier run is not reported. The command that stopped them has done that.

**Test.** `test_a_down_that_another_overtakes_calls_no_saved_run_unsaved` in `tests/system/test_cluster_down.py` holds the first command at several steps. It failed at two of twenty.
