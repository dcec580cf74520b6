# Gateways that trail their satellites

**Problem.** At scale 2.5 eight machines fell 7% behind the clock, though every host was idle for 45% of the time and none stood out. A trace of every frame and turn showed why.
A host can run only as far as its slowest peer's last watermark, so the lookahead must cover the step between frames, the wait to be sent, the trip and the spread between slabs.
Those came to about 3.75 ms, and every pair's lookahead was 3.75 ms: a packet can go down to a gateway (1.75 ms), through it (2 ms), and be in any other host's uplink queue.

| option | verdict |
|---|---|
| Book the uplink at the time that the packet lands | Changes when drops happen, and which epoch's rate applies. Not built |
| Always run gateways 1.75 ms late | No answer changes, but a tenth of all releases would be late, on one host too. Not built |
| A second wheel that every gateway packet goes through | A second sort in every window. Not built |
| **Put a window's gateway packets off only when their watermark has not come** (46863ae) | Chosen. A host that is on time pays nothing |

An uplink feeds one satellite, and the same worker runs both. So the satellites may run an uplink's delay past the gateways' watermark, and a frame carries both marks.
Gateways catch up in the last window of each epoch and of each second. Then a packet that was put off never needs an old epoch, and a checkpoint's counts do not depend on timing.
A release that is put off for over 1 ms counts as late.

Eight 8-core guests, Halyard with 6 ms of access delay at scale 2.5, runs of 5 s in turns, from one build with a switch:

| gateways | frames a second to one host | latest release, ms | late real packets | most stolen, cores |
|---|---|---|---|---|
| trail | 2,900, 2,400 | 31, 538 | 14, 100% | 0.09, 0.18 |
| do not | 5,100, 4,600 | 148, 738 | 100, 100% | 0.20, 0.63 |

Stolen time swamps the comparison, but the frames fell by nearly half. Offline at scale 8 the digest is the same, and the rate rose from 73 to 80 M packets/s, with placement by shell in between.

**The edge** (f441287). A server's packets enter at a gateway, so they gain the same delay: one with no `ground_delay` now leaves 1.8 ms, as a terminal does, and not 0.13. Its peers' uplinks then trail by a frame's trip, so such a run is at best `usable` between machines.
The edge's marks go only to the hosts of its endpoints' satellites. The others are promised the rest of the slot, once no packet from an earlier slot is queued. With 6 ms of access delay the edge is never the limit, so neither change was timed.

**Not built: a halo.** Three of 28 pairs still share a cut, at 3.6 to 4.9 ms. They bound how fast the hosts catch up: see [frames by need](frames-by-need.md).
