# Background users collapsed when their packets were reordered

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With `split = "packet"`, a Reno user on an idle path of 20 Mbit/s got 1.3, though it lost nothing. Linux got 11 to 15.

**Cause.** The sender took any gap for a loss. It undid the reduction only once nothing was missing, which steady reordering seldom allows, and even then it left slow start.

**Fix.** Losses are found by RACK's rules (RFC 8985), as in Linux. Until a packet has been overtaken, three later ones give a missing one up. After that only time does: a quarter of the least round trip, and a quarter more for each round in which that proved too little.
An undone reduction also restores the threshold of slow start.

A sender with only two counts cannot do this: under steady reordering some packets are always missing, and it cannot tell which. So the receiver, which sees each number, keeps the missing ones in two batches and gives them up. Each packet tells it the sender's window.

**Cost.** A receiver's state is 64 B, and was 32. Each packet is acknowledged while any is missing.

**Tests.** `Tcp.SteadyReorderingIsNoLossAndHidesNone`, and `test_a_user_fills_a_path_that_reorders_its_packets` in `tests/system/test_users.py`.
