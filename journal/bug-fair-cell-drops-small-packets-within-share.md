# A fair cell gave a member with small packets a fifth of its share

**Found by** an independent check run by a model (its `core` part).

**How it showed.** 101 members shared 10 Mbit/s. One that offered 80 kbit/s in packets of 100 B lost a quarter, and one that offered 240 got 21 of its 99.

**Cause.** [The rule that drops a late packet at its turn](bug-fair-cell-misjudges-its-wait.md) spared only the first of a queue. When a round outlasted the cell's `queue`, each member kept one packet a round, whatever its size.

**Fix.** A member may always keep as many bytes as the largest packet that the cell has sent.

**Cost.** Those packets may wait for a round, as one large packet could already.

**Test.** `test_small_packets_get_their_share_though_a_round_outlasts_the_cells_queue` in `tests/system/test_cell_waits.py`, and the plain model.
