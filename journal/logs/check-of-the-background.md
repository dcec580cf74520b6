# An independent check of the sample, the lead and slack

A model that wrote none of them tried each with the older features, on the day that they were written. It looked for a figure that is wrong under a `valid` verdict.

## Method

Every case ran offline, with a table of real packets, once with the setting and once without. Most used a ring of 24 satellites, so that the bottleneck is known and arithmetic gives a second answer: a link offered 110% loses 9%, and its wait is its queue.
Most figures are of one seed and 2 to 6 s, so a point of a pair's loss can be chance. In random worlds, the exact model with every real packet sent 3 µs later showed how much.

Nothing ran in real time or with applications, since the machine was busy. Not tried: the Python package, `fetch`, the drawn report, a user's own controller, live events and lost hosts.

## The sample

[Its own entry](../a-sample.md#what-an-independent-check-found) has the first five finds, and what became of them. These came later.

| found | then |
|---|---|
| Real bursts of 20 packets, into a link that is offered 105%, lost 5.9% for 26.8%. A queue that lumps fill has lumps' worth of room, so a burst slips in whole | At first a result only warned. It is now [`late`](../the-error-of-lumps.md) |
| One event gave a link its rate, and another its queue. Each was judged alone, and a pair lost 3.95% for 0 | A planned event's queue is judged at the least rate that any gives that bucket. Live events, and those on terminals' links, were [mended later](../the-error-of-lumps.md#events) |

Right, or refused: overload, `record.loads` and `record.buckets`, `nodes.csv`, loss and jitter on links, sizes from 20 to 9,000 B, `along`, the balancer, `capacity`, `--scale`, splitting, three hosts, traffic from orbit, rain, managed queues, arms and reruns.

## The lead

With every bucket hot, 31 cases gave the exact model's waits and loss. They had gateways, PoPs, programs in orbit, several links, splitting, managed queues, events, held outages and a fast sky. With the chosen buckets:

| found | then |
|---|---|
| A short queue drops at loads far under 80%, and its backlog never earns a summary. A pair lost 0% for 40.6%, with no rough packet | Short queues are hot |
| A server's bursts to a dish, and a managed queue at 70%, were `late` with a remedy that could not help | Both are hot. With the pair listed, all 31 cases match |
| Beside a real flow that overfills a link, the synthetic loss was 0% for 30.3% | That is the design. The result has a warning, and `replay --exact` prints both figures |

Of 40 random worlds with heavy overload, 33 had every pair within 0.3 ms and 1 point, and one was `late`. Five were up to 5.4 ms or 2.1 points off, where the later packets alone moved a pair by up to 7 ms or 1.5 points.
One more, whose pair passes five full satellites, waited 102.4 ms for 97.6, with no rough packet. I took that for a bias, because a shift of 3 µs moved nothing. But shifts of 20 µs to 3 ms give 98.2 to 104.4 ms in the exact model, and 89.9 to 103.4 with a lead. One shift is too few to measure the noise.

## Slack

| found | exact | 20 ms | 100 ms |
|---|---|---|---|
| Mean delay along full links, four hosts, slots of 2 s | 91.3 ms | 112.8 | 117.0 |
| The same with slots of 15 s | 91.3 ms | 93.3 | 106.2 |
| Loss at 98% load with a queue of 5 ms, slots of 2 s | 0.01% | 1.99% | 2.31% |
| Loss of traffic that stops 100 ms before its receivers' outage | 0% | 14% | 19% |

Before a slot ends, the taper speeds traffic up by 2.4% at each crossing. What left one full link then overfills the next. And a parked packet meets an event late.
Neither is mended. A slot of under 333 times the slack gets a warning; a refusal would rule out Halyard's slots of 1.5 s.

Such a run has no real packets, so `replay --exact` judged nothing. It now compares the synthetic loss and mean delay, and judges those when there is no pair.

## Packets that seemed to loop

The promise checker said "looped within one epoch" of some exact runs. The checker was wrong. Of 18 fast skies with full links, 8 of the 12 with a managed queue had it, and none of the 6 with tail drop.
A packet joined the queue from s/22/3 to s/23/3 in one slot, and had its turn in the next, whose routes sent it straight back. A router's packet does stay in its queue. But `hops.csv` dates such a hop at the start of its turn's epoch, so both visits had one epoch.

The checker now leaves out a hop that is dated at an epoch's very start, if the packet had landed before. Eighty more runs, with four disciplines on satellites, links and gateways, had no breach. The promise's page had not said that such a hop takes its link from one epoch and its delay from the next, and now does.

## `count`

In seven scenarios, with loss, tracks, outages, cells, events and `along`, `packets.csv` equalled that of the same endpoints written out. With a drawn `trace_offset` it differs, as documented. An entry's name was refused in an event, `along` and a traffic entry's `cell`.
