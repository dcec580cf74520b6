# Segments that were on time were joined, with GRO off

**Found by** a model, in a check of real packets at the edge.

**How it showed.** When a trace's delay fell, a raw socket got packets of 10 kB with unfinished checksums. Nothing was late, and `ethtool` showed GRO off.

**Cause.** Any 16 packets that were due together were joined.

**Fix.** Only segments that are over 1 ms late are joined. They already count against the verdict.

**Cost.** A burst of over about 200 packets that are due at one instant now has late ones.

**Test.** `BurstTest.OnlyLateSegmentsAreJoined` in `tests/unit/dataplane/edge/edge_test.cc`.
