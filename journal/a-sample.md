# A sample

## The problem

Most users have fewer cores than their scenario needs. skein told them to lower `--scale`, which slows the links under the real packets too. At 0.05 Halyard's pairs then waited 21 ms too long on average, where the truth is 1.4 ms, and lost 9.3 points too much ([the bug](bugs/advised-scale-changes-the-answer.md)).

What a real packet needs from the background is how full each bucket is. So run a share K of the synthetic packets, and let each take 1/K times its share: a lump.

## Decisions

**The same bursts.** A first trial made Halyard's packets 20 times as large. The pairs' waits were 0.08 ms off on average and 1.3 at worst, and their loss 0.08 and 2.1 points. Packets only 4 times as large did no better, so most of that was another draw of the on and off periods.
Lowering a flow's rate gives the right law, but other bursts, because a burst's length is drawn with the peak rate in it. So a sampled flow draws the whole flow's pieces (`Bursts`), and thins only the births in them. The packet that starts a burst is kept with chance K. With that and the next decision, the mean errors fell to 0.03 to 0.04 ms and 0.04 to 0.07 points. The two were not measured apart.
A flow with under 8 packets a burst has no pieces, and is drawn afresh by the same law.

**A lump is sent in the idle time before its packet.** The plan was to send the packet first, and keep the bucket busy for the rest. That parts a packet's departure from `busy_until`, which every rule about links that end takes to be one time. It was not built.
Putting the packet last, and letting the others use the time for which the bucket has just been idle, is a burst that only sampled packets have. It is one subtraction, capacity still holds, and an idle link holds no real packet up. The wait is M/D/1's, less the mean of min(backlog, lump):

| load | wait, in lumps, with the packet first | with it last |
|---|---|---|
| 50% | 0.50 | 0.15 |
| 80% | 2.0 | 1.3 |
| 95% | 9.5 | 8.6 |

Those are by the formula, for small K. `test_sample.py` holds the engine to it within 15%.

**The handle keeps the true size.** It has 11 bits for that, and none to spare. The vector loop multiplies, in a variant that is compiled apart. A packet that runs whole beside a sample borrows the mark for oversize. At first that sent it the careful way, which I guessed would cost 3 times as much. It cost 8.5 times, on a busy machine, so the loop now picks each lane's weight. One such run went from 4.3 s of processor time to 0.75, with the same digest.

**Counts of packets in loads** add 1/K, rounded up or down by the packet's time. A sum then does not depend on who made it, which rounding each worker's share would.

**Terminals' own links take lumps too,** or an overloaded uplink would let 1/K times too much into the sky. A lump may be as long as such a queue, so no fixed limit serves: 50 lumps a queue would keep Mainsail above 0.3. The rule goes by the flows. It adds up what lumps would lose near the link's rate, by M/M/1/K, and what they would let through of short bursts over it. A group may be 1% off.
That puts Mainsail's least at 0.022, where its shared links alone would allow 0.006.

## What an independent check found

A model compared samples with the whole load in made-up scenarios, a few minutes after the first version.

| found | then |
|---|---|
| Every terminal's link had a burst of one lump, so that a packet's own time was true there too. Behind 450 overloaded uplinks a real pair waited 11.5 ms for 1.1 | We both blamed that burst, which now only lumps of up to 1 ms get. The wait was still 10.4. Uplinks that stay full keep the phase in which they began, so their lumps of 48 ms came together. Lumps of over 1 ms on such links are refused |
| Bursts of 5 ms into 2 Mbit/s lost 50% for 69%. My rule took flows to be steady | The rule's second term |
| The mean synthetic delay was 156 ms for 16.5, on slow uplinks. Beside a cell it was 52 for 21, and the synthetic loss 44% for 14%, since lumps and whole packets count alike | That delay is null in both cases, and beside whole entries no share is given. To weigh them, every total would need a twin |
| Five links at 90%, with lumps of 0.1 ms, gave a wait of 1.9 ms for 0.3 | `check` had foreseen it. At first it and `run` warned. Such a run is now [`late`](the-error-of-lumps.md) |
| At a queue that stays full, a paced real flow lost 10.6% for 6.9%, and bulk users 2.3% for 0.85%. Real bursts of 20 packets lost 5.9% for 26.8% | Likewise `late`. Room comes free in lumps, so tail drop shares its loss out otherwise |

## Accuracy

The target, for three seeds named beforehand, was every pair within 0.5 ms and 1 point of the whole load, and the mean pair within 0.15 ms and 0.2. `bench/sample_error.py` measures it.

| at 0.05, seeds 7101 to 7103 | mean wait, ms: mean error; worst pair | loss, points: mean error; worst pair |
|---|---|---|
| Halyard, 41 pairs, 12 s | 0.038, 0.038, 0.027; 0.50, 0.46, 0.23 | 0.05, 0.04, 0.07; 0.85, 0.78, 1.03 |
| Its whole load, with each packet sent 0.1 ms later | 0.005, 0.007, 0.004; 0.05, 0.12, 0.04 | 0.03, 0.04, 0.02; 0.28, 0.85, 0.25 |
| Mainsail, 340 pairs, 6 s | 0.014, 0.012, 0.018; 0.75, 0.49, 0.98 | 0.07, 0.06, 0.06; 5.6, 4.2, 4.5 |
| Its whole load, with each packet sent 0.1 ms later, seed 7101 | 0.010; 0.38 | 0.07; 6.1 |

The mean pair meets it several times over, and the worst pair does not. Which packets a full queue drops is chance, and a call of Mainsail has only 540 packets each way, so part of the worst loss is the measure's own noise: the rows with later packets show how much. Halyard's loss is a little too high in all three seeds, by 0.02 to 0.05 points for the mean pair. [The cause](the-error-of-lumps.md#behind-a-link) was found later. On Mainsail 2, 0 and 5 pairs miss the wait's limit, and 6, 8 and 4 the loss's. Against itself the whole load has none and 7.

## Halyard on four cores

This was before [whole flows](whole-flows.md).

Halyard ran for 30 s with its applications, all on four cores of a quiet EPYC guest, at bbf7e6d4. `check` advised 0.083 each time. These are all three attempts.

| seed | verdict | late real packets | `replay --exact`: pairs that agree | mean pair | worst pair |
|---|---|---|---|---|---|
| 1 | `usable` | 4 of 821,215 | 40 of 42 | 0.07 ms, 0.07 points | 1.4 ms, 0.5 |
| 2 | `usable` | 128 of 807,813 | 40 of 42 | 0.07 ms, 0.07 | 1.0 ms, 0.4 |
| 3 | `late` | 30,707 of 789,166 | 40 of 42 | 0.07 ms, 0.08 | 1.2 ms, 0.8 |

The guest's cores waited 41 s for their host during the third round of benchmarks, and under 4 s in the others. The aim was a run that keeps time and that the exact model agrees with, and two pairs miss that by their delay. Which two was not recorded.

## The rules in 0.6.0

The manual leaves these out, since a refusal names the rule that was broken.

Each flow keeps its on and off periods. As much of a lump as fits is sent in the time for which its bucket has just been idle, so on an idle link a packet takes only its own time. On a terminal's own link that holds only for lumps of up to 1 ms, and with no talking pairs.

A bucket on a talking pair's path is hot, and [its flows run whole](whole-flows.md), if either of these holds. Past their last hot bucket, the packets that are left out count as delivered.

- Its synthetic load reaches `hot`, or may fill it in a burst, or with one pair sending at its link's rate.
- Lumps might overflow its queue, or add over 0.3 ms to the pair's mean wait along the path.

A sample is refused if any of these holds. They apply under every event, and on terminals' links under any combination of events.

- A lump would take over 0.1 ms of a satellite or a link between routers, or over a fiftieth of its queue.
- Lumps would change by over 1% what gets through a group's own links, or take over 1 ms of uplinks that stay full. After a live event, their queues must hold 50 lumps, and no lump may take over 1 ms of an uplink.
- A router's `discipline` is not `tail_drop`.

The least sample is 0.024 for Halyard and 0.022 for Mainsail. At 0.05, 15% of Halyard's packets run and 11% of Mainsail's, in about a third and a fifth of the whole load's processor time.

In the estimate, any whole packet that comes near the top of a queue among lumps counts as wrong, so the estimate of loss is a bound.
