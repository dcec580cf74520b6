# True times

**Problem.** Under [slack](slack.md) three kinds of answer were wrong while the run was `valid`.

| case | exact | with 20 ms of slack |
|---|---|---|
| A move or new routes take two parkings off a flow that fills 85% of a link | No drop, and real packets wait 2.2 ms at most | 88 synthetic and 2 real drops, and waits of 20 ms |
| Load `along` a path, with every bucket hot | | Real packets meet it a slack late |
| Traffic stops at 1 s, and its receivers lose everything from 1.1 s | No loss | 14% |

Real packets were marked rough for 360 ms after a move, but not after new routes. With that mark planes could not move under a lead, which uneven machines need.

## Real packets

The front is a lead behind, so it can be told what really happened. Only the last row was built.

| option | verdict |
|---|---|
| Mark real packets rough after every slot's start | A quarter of Halyard's would be |
| Copy a packet before it is first parked | The front would carry it through cold buckets, and the front is the bottleneck |
| At its first parking, work out when it will reach a hot bucket | It ignores every cold bucket on the way, and their drops. That is a bias even when nothing changes |
| File each copy under its time less its parkings | Right for moves and `along`. But a packet with 40 ms of parking takes its new route 40 ms early, so a flow that comes to a link overlaps one that leaves it |
| **That, and a shadow for each packet that is early in its slot** | The shadow takes the true way through empty buckets, so that bias touches only a few milliseconds' worth of each slot |

Pages stay open for 16 slacks, or a third of the lead. Refusing a short lead was not possible, since nobody knows beforehand how often a packet will be parked. A copy that comes too late fails the run.

On the ring every probe is now within 0.1 ms of the exact model, through a move either way and through new routes. Halyard at scale 1 for 7 s, with a lead of 1 s and seed 1, against the exact model:

| | wait, ms: worst pair; mean | loss, points: worst pair; mean |
|---|---|---|
| One host | 0.126; 0.009 | 0.79; 0.052 |
| Eight with 20 ms, before | 0.234; 0.016 | 1.52; 0.076 |
| After | 0.136; 0.009 | 0.85; 0.051 |

**What is left.** Cold buckets still get the bursts. A real packet that meets one is rough, but what a burst loses there is missing from the copies beyond. A copy that has ended just before a slot's start is not made again for its new route.

## Synthetic figures

These are not mended. Judging an outage by true time means forwarding by two slots' routes at once. Sending parked packets on without buckets at a slot's start turns each burst into a gap, which spares a full queue 20 ms of drops a slot.

So the run counts its exposure. A shift changes nothing while traffic and routes are steady. At a change, the sky holds more packets than the true one by exactly those that are parked, and each can be lost in error, or cost or spare one other its place. Traffic that stops is shifted against every event by the packets that parking carries past its end. Those two kinds are `displaced`, and over 2% of them make a run `late`.

The bound is tight on an outage: 610 packets were off, for 563 displaced. It is loose on Halyard, where 0.64% are displaced and slack changes the loss by 0.004 points. A limit of 1%, as for a sample, would therefore fail Halyard on sixteen hosts for nothing.

**Wrong guess:** that this also covered the mean delay. In 100 random worlds with random cuts and moves, no real pair of a `valid` run was off, but one had a mean synthetic delay of 62.8 ms for 51.1. An overloaded queue remembers a gap or a burst for seconds, and no count bounds that. Another, with on and off load and no packet displaced, was up to 1.3 ms short. So any run with slack on several hosts gives that figure under another name.

## More slack, and more hosts

Halyard as above, with a lead of 3 s, and pairs that are known from the start. The synthetic columns are differences from the exact model.

| hosts; slack | displaced | loss, points | mean delay, ms | worst real pair: ms; points | verdict |
|---|---|---|---|---|---|
| 1; none | | -0.024 | 0.00 | 0.03; 0.18 | `valid` |
| 8; 20 ms | 0.64% | -0.020 | 0.05 | 0.11; 0.30 | `late`: one pair is 1.15% rough |
| 8; 50 ms | 1.6% | -0.013 | 0.10 | 0.10; 0.24 | `valid` |
| 8; 100 ms, on an earlier build | 3.2% | -0.004 | 0.20 | 0.15; 0.91 | `late` |
| 16; 20 ms | 0.89% | -0.019 | 0.07 | 0.07; 0.42 | `late`: the same pair |
| 32; 20 ms | 1.2% | -0.016 | 0.08 | 0.06; 0.24 | `valid` |

All stay near the exact model, so the verdicts are too strict here. The rough packets probably met bursts at cold buckets. Leaving those summaries out would also hide the true queues that new routes make.
