# A traced delay absorbs an event's delay on a gateway or between satellites

**Found by.** A model, while it fixed the same for a server's delay.

**How it showed.** With a trace of 100 ms, an event that adds 20 ms at the gateway changes no packet.

**Cause.** A traced delay stands for the whole path, so a packet is held for what its route has not used of it. Nothing tells an event's share of the route from the rest.

**Fix.** None yet, and none was tried. A packet would have to carry the delay that events added, and be kept in order as that ends. [A server's own](servers-delay-vanishes-behind-a-trace.md) is added.

**Test.** `tests/open_bugs/test_traced_delay.py`.
