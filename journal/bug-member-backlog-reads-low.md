# A member's backlog left out the packet that was being sent

**Found by** a model's reading of the code.

**How it showed.** A member of a cell had 70 ms of a packet left to send as a slot began, and `links.csv` gave a backlog of 0. If the cell was the slower of the two, it did so at any epoch.

**Cause.** The backlog counted bytes that had not been put on the member's link. A slot's start puts a packet on the link before the sample is taken, and the rest of a turn was never counted.

**Fix.** The backlog is now [the time that those packets really took](bug-fair-cell-misjudges-its-wait.md).

**Test.** `test_the_packet_that_is_being_sent_is_part_of_the_backlog` in `tests/system/test_cell_waits.py`.
