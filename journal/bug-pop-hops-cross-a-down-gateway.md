# Servers at one PoP were reached through a gateway that was down

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** `hops.csv` had packets pass a gateway during its `down`.

**Cause.** Their packets went through the engine at the nearest gateway, though they needed none.

**Fix.** They are [one hop apart](points-of-presence.md#two-things-that-a-gateways-one-port-got-wrong).

**Test.** `test_no_router_answers_between_servers_at_one_pop` in `tests/system/test_pops.py`.

**Cost.** A packet that is too big for the other server got no ICMP answer, until [that was fixed](bug-pop-servers-get-no-too-big.md).
