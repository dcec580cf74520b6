# A light synthetic uplink forgot its queue at each handover

**Found by** an independent check run by a model (its `core` part).

**How it showed.** Uplinks that were offered 49% of their rate, and changed satellite ten times a second, waited 18 ms where M/D/1 gives 48. At 51% they were
right.

**Cause.** A new satellite's host does not have the old link's queue. So every host booked the uplinks that were offered half their rate or more, and any other
started each link empty, as if it had no queue to speak of.

**Fix.** Every host books every uplink whose queue a handover can leave whole. The threshold, and its rules for events, are gone. This moves the pinned digests.

**Test.** `test_waits_are_those_of_md1_through_handovers` in `tests/system/test_light_uplinks.py`.

**Cost.** On one host, none. With several, each draws and books the packets of all terminals, and not only those under its own satellites, so that part of the
work no longer falls as hosts are added. It is spared with `in_flight = "drop"`, or outages that drop the queue.
[Measured](cost-of-fixes.md) on one machine, Halyard offline takes 12% longer to forward on eight hosts and about 7% on four, which `skein check` does not foresee.

**Failed tries.** None was built. Sending a queue's end to its new host would be cheaper, but births are drawn ahead, and would then wait for every host at each
slot, in loose order too.

**Since then** queues are [handed on](handing-uplinks-on.md), and only one host books each.
