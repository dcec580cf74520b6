# A dead host's queue went on sending

**Who found it.** A model, in an independent check of 0.5.0's fixes.

**How it showed.** A host was killed while its satellite had 4 s of packets queued for a gateway. They went on arriving beside those of the satellite's new host. A link of 1 Mbit/s carried 2, and about 400 real packets overtook others. The replay had 1 Mbit/s.

**Cause.** A tail-drop queue books a packet as it joins. A real packet for a server then went to its endpoint's host at once, and the logged `down` took none of those back.

**Wrong guess.** That every packet went to the next host at once, and would have to carry its time of leaving. All others already stayed until their epoch was settled.

**Fix.** A hop stays on the host that booked it until the epoch of its arrival is settled, in the `UnsureHops` that a controller's orders use. See [the rule](../a-change-meets-a-queue.md#the-loss-of-a-host), which also has the cost.

**The same mistake elsewhere.** A loss differed from a planned `down` in three more ways, in a run or in its rerun. A neighbour's queue for a lost satellite was still sent. A rerun kept what was in the satellite's own bucket. It also passed on the queue of an antenna that turned after the loss.

**Tests.** `test_lost_hosts_queue.py` kills a host. `check_failure_of` in `test_changes_meet_queues.py` compares a logged loss with a planned `down`, and `TheLossOfAHostCutsTheQueuesBetweenRoutersAsAPlannedDownDoes` compares one that comes without warning.
