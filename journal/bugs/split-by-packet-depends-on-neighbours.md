# With `split = "packet"`, a packet's path depends on other endpoints' packets

**Found by** a model, in a check of the fix for [shared draws](random-loss-takes-whole-sends.md).

**How it showed.** One more packet, on other links, changed the paths of over a third of a flow's packets. The shares stay right, so only runs that are compared packet for packet suffer.

**Cause.** `split_key_of` drew by the packet's id, which counts all of a host's packets. A router's ICMP message took its draw of loss from the probe's id too.

**Fix.** Both draws use `sent` and `tie`, as [a link's loss](random-loss-takes-whole-sends.md) does. Ties count from 1. Earlier results have 0, and replay by the id.

**Cost.** Under `split = "packet"`, real packets take other paths than they did, in the same shares.

**Test.** `test_a_packets_path_does_not_depend_on_other_endpoints_packets` in `tests/system/test_paired_draws.py`.
