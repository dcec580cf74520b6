# A cell's row in `buckets.csv` had more drops than packets

**Found by** a model's reading of the code.

**How it showed.** Under `head_drop`, three large packets displaced 15 small ones that had come in the epoch before. One row had 60 packets and no drops, and the next 3 packets and 15 drops.

**Cause.** A drop was counted in the epoch in which it happened, but the row is about the packets that came in its epoch.

**Fix.** A cell holds each row until its packets have gone, and counts a drop in the row of the packet's arrival.

**Cost.** A host that dies loses the rows that it held.

**Test.** `test_a_drop_counts_in_the_row_of_the_epoch_in_which_the_packet_came` in `tests/system/test_cell_waits.py`.
