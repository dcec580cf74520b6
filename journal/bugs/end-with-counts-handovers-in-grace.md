# A stopped run counted handovers through its grace

**Found by** a model, in an independent check of 0.5.0's clients.

**How it showed.** With `end_with`, one seed gave 91 handovers if the server exited at once, and 272 if it took 3 s. A run that ended at its `duration` gave 91 both times.

**Cause.** Hosts count each epoch's handovers until the scenario's duration. A sweep's `handovers_digest` was cut there too.

**Fix.** The merge counts only the epochs before the stop, and the digest ends there. A check in the workers would not do, since they may apply some epochs before they hear of the stop. Results of 0.5.0 and earlier keep their totals.

**Tests.** `tests/system/test_handovers_after_a_stop.py`.
