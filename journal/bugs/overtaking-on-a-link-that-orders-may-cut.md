# A link that a controller may cut forgot its order in a short `down`

**Found by.** A model, while it fixed [the same for other links](overtaking-after-a-short-down.md).

**How it showed.** With a controller's program and `in_flight = "drop"`, a link between satellites was down for less than an event's `delay`, which ended meanwhile. Its new packets arrived before older ones.

**Cause.** Such a link books the arrivals of packets that an order may yet cut. So its last arrival might be a lost packet's, and was not kept.

**Fix.** The link notes its last arrival before the first packet that is to leave in each later epoch, and a cut goes back to that one. The notes move with the link's queue, so it does not matter which worker or host has the packets. To keep the lost packets' arrivals would have held new packets behind them.

**Test.** `test_a_link_that_orders_may_cut_keeps_its_order_when_it_is_down_as_its_delay_ends`, in `test_changes_meet_queues.py`.
