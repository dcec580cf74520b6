# Pairs of packets arrive closer than the model says

**Found by** a model, in a check of real packets at the edge.

**How it showed.** Pairs of datagrams that a link spaced by 114 µs arrived a median of 67 to 87 µs apart, on a busy guest. A capacity estimate from pairs then reads too high. Removing the edge's tick changed nothing.

**Cause.** After a pause, the first packet is released some 30 µs later than the second, as measured from their due times. A cold cache and a core that must wake are the likely reasons.

**Fix.** None yet. Holding the second packet by the first one's error was weighed, and not built. In a steady flow the hold would grow to its limit, and [follow the host's load](../a-flow-and-its-neighbours.md).

**Test.** `tests/open_bugs/test_edge.py`.
