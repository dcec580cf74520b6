# The view kept `valid` for a run whose hosts had all crashed

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** Every host was killed and started again, and the result was `incomplete`. The view still read `no answer`, over a `valid` summary with every host up.

**Cause.** A run that no host had seen through was final for the view, which never looked for its result.

**Fix.** It goes on looking, and ends with the result.

**Test.** In `test_view.py`, `test_status_does_not_take_a_crash_for_an_end` and `test_status_does_not_take_an_unseen_restart_for_an_end`. They required `no answer` for good.
They now require that the host is down from the first, and that the view ends `incomplete`.

**Cost.** The view asks the hosts twice a second until that run has a result, or the next starts.
