# A group's live fade puts off the change that lifts it

**Found by** a check run by a model.

**How it showed.** Under the `starlink` preset, a group was faded to 1 Mbit/s. The change that lifted the fade was asked for at 8 s, and held from 56.7 s. The reply and the result both give that time.

**Cause.** A synthetic terminal's queue fixed a packet's time as it joins, so a change waited until such queues could have drained. The preset's uplink holds 4,000 packets, which take 48 s at that rate.
Once any host had seen a backlog, every such queue was taken to be full.

**Fix.** Packets that would leave over 400 ms later are [set aside and timed again](long-queues.md), so a change to a group waits no longer than that.

**Test.** `tests/system/test_lifted_fade.py`, and `AGroupsChangesHoldSoonHoweverLongItsQueues` in `tests/unit/dataplane/engine/change_as_event_test.cc`.
