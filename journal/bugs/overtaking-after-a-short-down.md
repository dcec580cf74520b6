# Packets overtook others on a link that was down as its delay ended

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** A link with 150 ms added was down for 40 ms, and came back without the delay. Its new packets arrived before those that were still on their way. Antennas and links between satellites both did so.

**Cause.** A link that lost its queue also forgot its last arrival.

**Fix.** It keeps that time until it has passed.

**Fixed later.** [Links that a controller may cut with their queues](overtaking-on-a-link-that-orders-may-cut.md).

**Test.** `test_no_packet_overtakes_another_on_a_link_that_was_down_as_its_delay_ended` in `tests/system/test_routing.py`.
