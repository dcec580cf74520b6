# Other users' downloads gave BBR a standing queue

**Found by** a model, in a check of real packets at the edge.

**How it showed.** A BBR download of 40 Mbit/s waited 3 ms at its downlink, and 11 ms when five other users downloaded over links of their own. Both runs were `valid`.

**Cause.** A busy share of the edge sent only on ticks of 125 or 250 µs, to every endpoint. That bunched the slow flow's packets. BBR keeps the greatest rate that it has measured, so it then sent faster than its link.

**Fix.** The tick is gone. Each packet is sent at its own time.

**What remains.** BBR answers any jitter of that size in the same way, and a machine with other work has such jitter. The verdict counts only errors of over 1 ms.

**Cost.** See [a flow and its neighbours](../a-flow-and-its-neighbours.md).

**Tests.** `BurstTest` in `tests/unit/dataplane/edge/edge_test.cc`, and `tests/system/test_neighbours.py`.
