# A packet in a router's queue was lost before its link went down

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A gateway with a queue of 1 s went down at 3 s. About 100 packets had a `due_ns` from 2 s on, and `explain` said that they had no route at times when `skein path` had one.

**Cause.** Such a queue knows a packet's fate as it joins, and the drop was dated then. [Terminals' links](cuts-in-a-queue.md) had had the same mistake.

**Fix.** A real packet's drop has the time at which its link ends, or at which it would have come to that link if that is later. A synthetic packet's end shows only in the digest, and is left as it was.

**Cost.** A replay of an earlier release's result gives these packets another `due_ns`.

**Test.** `test_a_packet_in_a_routers_queue_is_lost_when_its_link_goes_down` in `tests/system/test_queues_at_link_changes.py`, and the plain model.
