# The payloads of packets that a host had no room for were never freed

**Found by** a model, in a check of runs at their limits.

**How it showed.** A flood filled a long queue on a host with neither endpoint. The destination's host grew by 1.5 kB for each packet that was dropped there.

**Cause.** The news of a drop took a buffer of the same pool that had just run out. Where a packet came in a frame or a moved queue and got no buffer, no news was even tried. Nor was any for packets that waited behind a lost host's payloads.

**Fix.** The news has a list of its own, and takes no buffer. Every drop of a packet that is away from its payload goes through `RealExits::free_payload`.

**Test.** `PayloadRoute.AHostWithNoRoomForAPacketTellsTheOneWithItsPayload`.

**Cost.** A lock for each such drop.
