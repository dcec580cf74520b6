# A long pause in loose order made skein drop packets

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** One of two hosts was paused for 40 s of a `host_timeout` of 60 s. The other dropped 8 million synthetic packets, and the run was `degraded`.

**Cause.** A host kept up to 2^24 packets for a peer, which was enough when the timeout was always 2 s.

**Fix.** Once a million packets wait for a peer, a host runs no more than 2.7 s past that peer's watermark, and then waits as it would in exact order. No packet is dropped, and with the default timeout nothing changes.

**Cost.** Past that point a stall holds up the other hosts' real packets too.

**Test.** `test_in_loose_order_a_host_waits_for_a_peer_once_much_has_piled_up_for_it`.
