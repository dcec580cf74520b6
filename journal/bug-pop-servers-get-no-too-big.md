# Path MTU discovery failed between servers at one PoP

**Found by** an independent check run by a model (its `audit` part).

**How it showed.** The receiver had an `mtu` of 1,280. `ping -M want -s 1400` lost 4 of 4 packets and never learned it. Behind one gateway, the first got "Frag needed" and the rest arrived.

**Cause.** [An earlier fix](bug-pop-hops-cross-a-down-gateway.md) took the gateway out of the way between such servers, and left no router to answer.

**Fix.** A packet that is too big goes to the nearest gateway that its sender has left, which drops it and answers, as for any other destination. If every gateway of the PoP is down, there is still no answer.

**Not taken.** An answer made at the sender's edge would need a router's address, and `hops.csv` would again name a gateway that may be down.

**Cost.** The answer takes the fibre's delay both ways.

**Test.** `test_path_mtu_discovery_works_between_servers_at_one_pop` in `tests/system/test_pops.py`.
