# A traced delay absorbed an event's delay on a gateway or between satellites

**Found by.** A model, while it fixed the same for a server's delay.

**How it showed.** With a trace of 100 ms, an event that added 20 ms at the gateway changed no packet.

**Cause.** A traced delay stands for the whole path, so a packet is held for what its route has not used of it. Nothing told an event's share of the route from the rest.

**Fix.** An epoch keeps that share for each link, and a traced packet adds it to the time at which it is due. `skein path` does the same. A server takes its packets in order for as long as one of them may still owe such a delay, so none overtakes another when it ends.

**Failed try.** Giving the server its packets in order was not enough. It noted only the arrivals that its own event had delayed, so the packet now says that a router's has.

**Cost.** In a scenario with a traced delay, servers wait for every host while any link between routers has an event's delay, as ground links always do.

**Test.** `tests/system/test_traced_delay.py`.
