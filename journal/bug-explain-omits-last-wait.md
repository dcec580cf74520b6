# `explain` left out the wait at the node that lost a packet

**Found by** an independent check run by a model.

**How it showed.** A packet waited in a satellite's own queue, and the link after it then had no room. `explain` gave the right time for the drop, but marked a far shorter wait at an earlier hop as the longest.

**Cause.** `hops.csv` has a row for each link that was crossed, so the last wait of a lost packet is in none. The same held for any packet that was lost after a wait, in a cell or at a `down` too.

**Fix.** The table ends with a line `lost at NODE`, whose wait is from the last arrival to `due_ns`. It needs nothing new in a result, so earlier releases' results have it too.

**Test.** `test_the_wait_at_the_node_that_lost_a_packet_can_be_its_longest` in `tests/system/test_delay_causes.py`.
