# A cut by traffic, and what buys lookahead

This holds for exact order. Under slack [a cut by traffic wins](regions.md).

**The question.** Crossings are [the largest cost of sharding](where-eight-hosts-time-goes.md). A cut that follows the traffic has fewer than one by planes, but passes through short links.
[A floor with no skein](what-limits-eight-machines.md) said that this would lose between machines. Does it win anywhere?

**Built.** METIS deals single satellites out, weighted by their work, over the traffic of the surveyed slot. Each run lay within that slot, so the cut paid nothing for growing old, or for moving satellites.
That is about the best that a cut by regions could do, too: in a model of Halyard's flows, fixed regions made 1.13 crossings a packet on eight hosts, planes 0.70 and METIS 0.53.

Offline on one quiet 32-core EPYC guest, with three seeds. Halyard's runs were 1.4 s long on eight hosts, in turns, with equal digests. The other rows by planes are from runs half a second longer, in the same sitting.

| | cut | crossings a packet | shortest link, ms | M packets a second | ns a packet in sockets |
|---|---|---|---|---|---|
| Halyard at scale 4, 8 hosts | planes | 0.64 | 3.8 | 54, 50, 50 | 68 |
| | METIS | 0.55 | 1.5 | 43, 42, 42 | 125 |
| 4 hosts | planes | 0.48 | 5.5 | 60, 62, 62 | 29 |
| | METIS | 0.38 | 1.5 | 55, 46, 55 | 50 |
| Mainsail at 0.4, 8 hosts | planes | 0.49 | 1.6 | 68, 64, 69 | 54 |
| | METIS | **0.12** | 1.2 | 67, 63, 67 | 88 |

**Planes stay.** Even over loopback, the shorter lookahead costs more in frames and waiting than the crossings save. The cut is in the history, and was taken back.

**Mainsail is the surprise.** Its traffic is local, so three quarters of the crossings went, and the run was level although its hosts were only 0.53 to 0.95 busy. With a better balance it might win on one machine.
Between machines the pace is at most the lookahead over a trip, and 1.2 ms would not keep time.

## What buys lookahead

With every frame held for 2 ms, four idle hosts of Halyard could reach a pace of 5.5 over 2. One run each, of 1 s on four crowded cores:

| step between frames, ms | 1.75 | 1.5, as it is | 1.375 | 0.5 |
|---|---|---|---|---|
| pace | 1.6 | 1.5 | 1.4 | 1.8 |

| idea | verdict |
|---|---|
| A step that divides the lookahead evenly | No gain, above |
| Shorter steps | A sixth faster here, where a frame is free. On real guests [they lengthened the trip](a-frames-trip.md#the-step) by as much |
| Let satellites far from a cut run ahead | Not built. It would store work against a stall, but a packet can go to and fro between two satellites through a gateway, so those two still gain 5.5 ms a trip at most |
| A halo | Not built. It is the only exact way past a short cut. By the flow model, reaching 5.4 ms on eight hosts takes 8% more work on Halyard, 21% on `close-planes`, and 26% with METIS |

So try a halo next, and on Mainsail first, whose eight local hosts are cut at 1.6 ms.
