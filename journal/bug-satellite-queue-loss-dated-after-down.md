# Packets in a satellite's own queue were dated lost after its `down`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite whose own bucket held 1.2 s of packets was down from 1.0 s to 1.1 s. Their `due_ns` ran up to 2.24 s.

**Cause.** The loss was found at the next link, and was dated no earlier than the packet would have come to it.

**Fix.** `Forwarder::careful_hop` ends the packet as it passes the satellite's bucket, if the satellite goes down before it would leave. No link sees it. A packet that outlasts its slot already took that path, unless it was synthetic and bound for its terminal, and then its downlink gives the same end.

**Wrong guesses.** The first plan was to mend the date in each of the three kinds of link, two of which keep their packets in order of that time. The fates were also thought to be right, and were not always: a slower link after the satellite queued packets that no longer existed, and called some of them `queue_full`.

**Cost.** Those are now `no_link`, which changes the digest if they are synthetic. A replay of an earlier release's result that has such packets differs, and names both versions.

**Test.** `test_a_packet_in_a_satellites_own_queue_is_lost_as_that_goes_down` in `tests/system/test_queues_at_link_changes.py`, before a downlink, a cell and an antenna, and the plain model.
