# Packets in a satellite's own queue are dated lost after its `down`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite whose own bucket held 1.2 s of packets was down from 1.0 s to 1.1 s. Their `due_ns` ran up to 2.24 s. Their fates were right.

**Cause.** The loss is found at the next link, and is dated no earlier than the packet would have come to it.

**Fix.** None yet. It was not tried, for want of time. Links between routers, endpoints' links and cells each date it themselves, and the last two keep their packets in order of that time.

**Test.** `tests/open_bugs/test_queues_at_changes.py`.
