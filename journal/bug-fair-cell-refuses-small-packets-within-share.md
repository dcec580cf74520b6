# Among many members, a fair cell refused small packets that were within their share

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** 401 members shared 10 Mbit/s. One that offered 19 kbit/s in packets of 100 B got 8, of a share of 25.

**Cause.** [The last fix](bug-fair-cell-drops-small-packets-within-share.md) spared a turn's worth of bytes from the drop at a packet's turn, but not from the drop as it joins. There a member's part of the cell's queue was 156 B, against others' packets of 1,200 B.

**Fix.** Both rules spare them.

**Test.** `test_small_packets_within_their_share_pass_among_many_members` in `tests/system/test_cell_waits.py`, and the plain model.

**Cost.** One comparison as a packet joins a fair cell.
