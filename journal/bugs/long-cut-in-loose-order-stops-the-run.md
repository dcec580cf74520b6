# A long cut in loose order stopped the run as it healed

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** After a cut of 25 s within the timeout, both hosts grew to over 3 GB, and the run stopped as 5 s behind.

**Cause.** The whole backlog entered at sixteen times its rate, which was more than the hosts could carry.

**Fix.** [The backlog is now bounded](long-pause-in-loose-order-drops-packets.md), and the rest of the cut is made up as in exact order. The same run reaches its end, in under 0.8 GB.

**Test.** `test_in_loose_order_a_host_waits_for_a_peer_once_much_has_piled_up_for_it`.
