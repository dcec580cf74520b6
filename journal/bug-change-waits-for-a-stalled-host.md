# In loose order, a change holds every host while one is stalled

**Found by** an independent check run by a model, which once saw a healthy host stop reading its endpoints for 1.4 s while a change was agreed.

**How it showed.** Three hosts in loose order, 40,000 packets a second that do not cross h1, and `skein event` while h1 is paused for 1.8 s. Nothing is delivered for 1.25 s, 4 times of 4; without the event, for 2 ms. Every packet is read and delivered, and the run is `late`. The gap in reading did not repeat: `EndpointLinks::enter` no longer waits for an epoch.

**Cause.** A host [stops short of the first epoch that it can still change](../src/cluster/agreement/README.md) until every peer has proposed or is lost. Loose order does not apply to that wait.

**Fix.** In loose order a host first calls the roll, and stops no packet meanwhile. Each host answers, and answers again once it has heard from all. Only then is the request proposed, so it waits by itself for a stalled host or a cut link. The decision is made as before, and does not rest on the call.

A stall that begins between a host's last answer and its proposal, about two trips between hosts, still holds the others. No agreement can close that gap. A host that runs past an epoch must know whether a change begins there, and of the messages that settle this, one is the last. If its sender stalls just before it, the receiver must wait, or risk another epoch than its peer's. Only an epoch more than 2.3 s ahead avoids that, since the peer is lost by then.

**Test.** `tests/system/test_change_in_a_stall.py`, `ThreeCalled.*`, and the simulator's world `loose-changes`.

**Cost.** In loose order a change takes three more trips between hosts, and one asked for during a stall holds only from its end. Hosts have a new message, in protocol 7. Exact order is unchanged.

**Failed tries.** These were worked out, and not built. Running on past the proposed epoch would let hosts apply the change from different epochs, which is a wrong answer. Proposing an epoch over 2.3 s ahead puts off every change by that long. Doing so only when a peer is suspected misses a stall's first second.
