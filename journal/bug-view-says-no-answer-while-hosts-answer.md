# The view said `no answer` while two hosts of three answered

**Found by** an independent check run by a model (its `history` part).

**How it showed.** One host fell silent during a run. At the run's end the view read `no answer` for about a second, though the other two answered at once.

**Cause.** Once no host that answers is in the run, the client waits 2.9 s in all for the silent ones. The view heard nothing meanwhile, and calls 2 s of that silence.

**Fix.** If a host of the side that is up has finished the run, the view is told before the long wait. It reads `waiting`, and names the silent host. An answer from a host that had no part in the run does not count: the run's own hosts may only be slow.

**Test.** `test_live_answers.py::test_a_view_does_not_say_no_answer_as_a_run_ends_without_a_silent_host`.

**Cost.** None.
