# Packets for a lost host's member of a cell were put down to the cell

**Found by** an independent check run by a model (its `core` part).

**How it showed.** Of 900 packets for such an endpoint, only 430 were `host_lost`. The others were `queue_full` or `loss`.

**Cause.** They went through the cell, and only those that landed found that the host was lost.

**Fix.** Their last satellite sends them straight home, which ends them as it does for any endpoint.

**Cost.** None. The cell's other members get the turns that those packets took.

**Test.** `test_packets_for_a_lost_hosts_member_of_a_cell_are_host_lost` in `tests/system/test_random_cells.py`.
