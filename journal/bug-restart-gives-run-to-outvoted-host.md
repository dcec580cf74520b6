# Restarting a finished majority gave the run to the host that it had taken down

**Found by** an independent check run by a model (its `truth-fixes` part).

**How it showed.** h1 and h2 routed round h0, confirmed an event and finished. They were restarted while h0 was in its grace. The result had them down, and lacked the event.

**Cause.** A host that had died or restarted since the run took no side if a live one had lost it, even one that a majority had taken down.

**Fix.** A restart no longer counts as a death. A host that is asked about a run which it finished before it restarted works its last word out from its part (`StoredWords`), so `status` and the client's
choice of side count it. The result counts it too: a host is absent only if it does not answer, or has another disk. And a host that a majority has taken down has no say against those that are absent,
so a majority that finished and is still dead keeps the result, if its parts are in reach. A stored result keeps its values, since its saved summary decides them.

**Failed try.** At first only the last of these was done. That kept the event, and 16,000 seeds of the simulator passed. But a restarted host had no last word, so `status` had the
majority down while the result had it up, and `test_a_lost_host_that_finishes_and_restarts_stays_down` failed. It was undone.

**A changed test.** That test required the fault: the side that was up went down by restarting. `test_a_host_that_finishes_and_restarts_keeps_its_side` has the same steps, also with `on_host_loss = "stop"`,
and requires that `status`, the result and `fetch` all keep the side.

**Test.** `test_sides.py::test_a_majority_that_has_finished_stays_up` and `LargestPartition.AHostThatWasOutvotedDoesNotOutliveAMajorityThatFinished`.

**Cost.** A restarted host reads its part once, when it is first asked about that run. While a majority that has finished is dead, `status` reaches only the other side, and has the majority down.
