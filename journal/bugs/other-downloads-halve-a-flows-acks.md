# Other users' downloads halved a flow's acknowledgements

**Found by** a model, in a check of real packets at the edge.

**How it showed.** One user's acknowledgements filled its uplink, which lost 29% and had a wait of 49 ms. With five other users downloading over links of their own, it lost none and waited 0.2 ms. Both runs were `valid`.

**Cause.** Once a share of the edge sent 40,000 packets a second, to any endpoints, it joined segments that were on time. Linux answers a joined run with one acknowledgement.

**Fix.** A segment is joined to others only if it is already over 1 ms late, and so counts against the verdict.

**What remains.** On four cores, in a `valid` run beside three other downloads, the flow sent 0.46 acknowledgements a segment where alone it sent 0.51. Its uplink lost 22% for 29%. Only 0.02% of its segments were joined. The likely cause is that Linux delays an acknowledgement while the reader, which shares its cores, is behind. Beside four or five others the runs were `late`.

**Cost.** See [a flow and its neighbours](../a-flow-and-its-neighbours.md).

**Tests.** `BurstTest` in `tests/unit/dataplane/edge/edge_test.cc`, and `tests/system/test_neighbours.py`.
