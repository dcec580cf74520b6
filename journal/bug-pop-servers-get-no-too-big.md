# Path MTU discovery failed between servers at one PoP

**Found by** an independent check run by a model (its `audit` part).

**How it showed.** The receiver had an `mtu` of 1,280. `ping -M want -s 1400` lost 4 of 4 packets and never learned it. Behind one gateway, the first got "Frag needed" and the rest arrived.

**Cause.** [An earlier fix](bug-pop-hops-cross-a-down-gateway.md) took the gateway out of the way between such servers, and left no router to answer.

**Fix.** A packet that is too big goes to the nearest gateway that its sender has left, which drops it and answers, as for any other destination.

That first left a PoP with every gateway down without an answer. The sender's edge now makes that one. It bears the receiver's address, since a kernel takes no packet from its own, and its row goes from the sender to itself.

**Not taken.** An answer in a gateway's name would have `hops.csv` name one that is down. One that the receiver sends would enter on another host, behind that host's watermark.

**Cost.** The answer takes the fibre's delay both ways.

**Test.** `test_path_mtu_discovery_works_between_servers_at_one_pop` and `test_path_mtu_discovery_works_at_a_pop_that_has_no_gateway_left` in `tests/system/test_pops.py`.
