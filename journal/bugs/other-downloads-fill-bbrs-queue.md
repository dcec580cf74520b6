# Other users' downloads gave BBR a standing queue

**Found by** a model, in a check of real packets at the edge.

**How it showed.** A BBR download of 40 Mbit/s waited 3 ms at its downlink, and 11 ms when five other users downloaded over links of their own. Both runs were `valid`.

**Cause.** A busy share of the edge sent only on ticks of 125 or 250 µs, to every endpoint. That bunched the slow flow's packets. BBR keeps the greatest rate that it has measured, so it then sent faster than its link.

**Fix.** None yet that ends it. The tick is gone, and each packet is sent at its own time. But on four cores the flow still waited 10.2 to 11.5 ms beside the others, once in a `valid` run, and 3.2 to 4.0 ms without them.
Beside them 3 to 6% of its packets were released over 100 µs late, and without them 0 to 1%. Threads and cores that the flows share are the likely cause. The verdict counts only errors of over 1 ms. It was not tried on a larger, idle machine.

Acknowledgements follow the same pattern. Beside four busy neighbours, `test_neighbours.py`'s CUBIC flow sent 0.49 to 0.54 for each segment on eight cores. On four cores of a busy guest it sent 0.38, in a `late` run. So that test has eight, and its form on four is one of this bug's tests.

**Cost.** See [a flow and its neighbours](../a-flow-and-its-neighbours.md).

**Tests.** `tests/open_bugs/test_edge.py` shows what remains. `BurstTest` in `tests/unit/dataplane/edge/edge_test.cc` covers the tick.
