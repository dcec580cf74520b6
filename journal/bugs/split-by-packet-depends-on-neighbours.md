# With `split = "packet"`, a packet's path depends on other endpoints' packets

**Found by** a model, in a check of the fix for [shared draws](random-loss-takes-whole-sends.md).

**How it showed.** One more packet, on other links, changed the paths of over a third of a flow's packets. The shares stay right, so only runs that are compared packet for packet suffer.

**Cause.** `split_key_of` draws by the packet's id, which counts all of a host's packets. A router's ICMP message takes its draw of loss from the probe's id too.

**Fix.** None yet, for lack of time. The draw can use `sent` and `tie`, as [a link's loss](random-loss-takes-whole-sends.md) does. But earlier results must replay by the id, and nothing tells the engine that a packet is from one.

**Test.** `tests/open_bugs/test_edge.py`.
