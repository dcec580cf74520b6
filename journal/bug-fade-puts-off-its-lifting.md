# A group's live fade puts off the change that lifts it

**Found by** a check run by a model.

**How it showed.** Under the `starlink` preset, a group was faded to 1 Mbit/s. The change that lifted the fade was asked for at 8 s, and held from 56.7 s. The reply and the result both give that time.

**Cause.** A synthetic terminal's queue fixes a packet's time as it joins, so a change [waits until such queues can have drained](../src/model/README.md#changes). The preset's uplink holds 4,000 packets, which take 48 s at that rate.
Once any host has seen a backlog, every such queue is taken to be full.

**Fix.** None yet. Those queues would have to hold their packets and time them again, as an endpoint's do, or the change would hold at another time than the same event planned ahead.
Until then, give a fade its end as you ask for it, with `for` or `until`, or give the group a shorter `queue`.

**Test.** `tests/open_bugs/test_lifted_fade.py`.
