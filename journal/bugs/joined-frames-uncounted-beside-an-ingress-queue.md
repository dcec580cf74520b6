# Lost segments were miscounted if the interface had an ingress queue

**Found by** a model, in an independent check of [the fix](lost-joined-frame-has-one-row.md) that left it. No release had that fix.

**How it showed.** After `tc qdisc add dev spare clsact`, 240,000 datagrams that overflowed `attach --interface` had about 134,000 rows. While fixing that we found the opposite too: with filters on both sides of such a queue, frames that were sent to the wire became lost rows.

**Cause.** The kernel passes over a queue with no filter, and skein added its idle one only to a queue that it had made. A `clsact` queue has one count for both directions.

**Fix.** The idle filter goes on any queue, at a rank of its own, and is removed at the end. A queue that filters what is sent is not believed, so the socket's own count stands.

**Tests.** `test_each_segment_that_the_cable_has_no_room_for_has_a_row` and the next, in `tests/system/test_attach.py`.
