# A long pause in loose order made skein drop packets

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** One of two hosts was paused for 40 s of a `host_timeout` of 60 s. The other dropped 8 million synthetic packets, and the run was `degraded`.

**Cause.** A host kept up to 2^24 packets for a peer, which was enough when the timeout was always 2 s.

**Fix.** At that limit a host drops nothing. If it is also 2.7 s past that peer's watermark, it waits as it would in exact order.

**Cost.** Past that point a stall holds up the other hosts' real packets too.

**Test.** `ChokedPeer.IsWaitedForInLooseOrderOnceItIsFarBehind`.
