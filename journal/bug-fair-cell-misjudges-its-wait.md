# A fair cell kept packets for three times its `queue`, and gave a wrong backlog

**Found by** an independent check run by a model (its `core` part).

**How it showed.** One download went through a default cell that was 80% busy, with a `queue` of 50 ms. Its median wait was 81 ms, and its longest 171. With the `starlink` preset's outages, `links.csv` and `explain` gave a backlog of 870 ms in a run whose longest wait was 208 ms.

**Cause.** Both took a wait to be the member's backlog times the number of members that had a packet at that instant. Light neighbours mostly have none, so a flood got in. After an outage each has a few, and counted as a whole share.

**Fix.** Under `fair`, a packet that has really waited too long is dropped at its turn. Only time in which its member was ready for a turn counts. A packet is spared where another promise holds: behind an outage, after a fall in the cell's rate, and at the head of an empty queue. The backlog in `links.csv` and `buckets.csv` is no longer a guess. A row is written once its packets have gone, with the time that they took (`src/dataplane/queue/cohorts.hh`).
The first case now has a median of 44 ms and a longest wait of 50. The second has a backlog of 206 ms and a longest wait of 211.

**Not taken.** A better guess as the packet joins, from the member's recent share. The wait depends on packets that have not been born, so no guess can bound it.

**Cost.** It changes the model for every fair cell that is overloaded, and with that the pinned digests of `busy-cells`. A replay of an earlier release's result with such a cell differs. A host that dies loses the rows whose packets were still waiting.

**Test.** `test_no_packet_waits_longer_than_a_fair_cells_queue` and `test_a_members_backlog_is_as_long_as_its_packets_wait` in `tests/system/test_cell_waits.py`. The plain model of `reference_cells.hh` has the new rule.
