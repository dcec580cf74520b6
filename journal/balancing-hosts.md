# Balancing hosts through a whole run

**Problem.** Hosts took contiguous runs of planes, cut by the first slot. On eight machines the busiest went from 1.08 to 1.36 times the mean within 24 s. The cut also knew
nothing of a host's speed, or of short links: hosts wait for each other by the shortest link that is cut, and polar planes can pass within 0.2 ms.

**Method.** `build/bench/placement_bench` walks sampled flows through every slot of Halyard, and charges each host for its hops, births, deliveries and crossings.
"Run" is the busiest host's whole work over the mean. "Slot" is the same within each slot: its median, 95th percentile and worst. "Busiest" is the mean over slots of the busiest host's work,
in M hops a second, which is what limits hosts that wait for each other.

| 600 s | run | slot | busiest | M crossings/s | shortest cut, ms |
|---|---|---|---|---|---|
| 8 hosts: contiguous, by the first slot | 1.21 | 1.27, 1.46, 1.64 | 48.9 | 13.1 | 2.7 |
| **annealed over 32 slots** | 1.05 | 1.16, 1.31, 1.52 | 44.7 | 13.2 | 3.6 |
| cut again in each slot | 1.01 | 1.02, 1.05, 1.09 | 39.1 | 13.0 | 3.6 |
| One of them at half speed: contiguous | 1.46 | 1.45, 1.69, 2.20 | 59.9 | 13.1 | 2.7 |
| **annealed** | 1.03 | 1.15, 1.31, 1.76 | 48.0 | 14.1 | 3.6 |
| in each slot | 1.01 | 1.03, 1.07, 1.12 | 42.0 | 13.0 | 3.6 |
| 16 hosts: contiguous | 1.40 | 1.53, 1.84, 2.14 | 30.4 | 16.7 | 2.7 |
| **annealed** | 1.13 | 1.27, 1.53, 1.82 | 25.9 | 17.7 | 2.7 |
| in each slot | 1.02 | 1.07, 1.14, 1.25 | 21.2 | 16.5 | 2.7 |

In a run of 20 s every slot is surveyed. Eight hosts' busiest is then 44.1, 42.1 and 39.4 by the three methods, and their worst slot 1.29, 1.15 and 1.09.

**Chosen.** Annealing (`b95a1d3`). It minimises the sum, over slots and hosts, of the eighth power of the load. A host ends with about three runs of planes.
It meets 1.15 over a run, but only in about half of the slots of a long one.

**Checked against the engine.** Eight hosts of one worker, offline at scale 4 for 6 s: the busiest spent 1.07 times the mean in the forwarding code.
By that profile a birth costs 1.85 hops and a delivery 1.7, as assumed. A crossing costs each side 2.3 hops, against the assumed 1.5; cutting with 2.4 saved only 3% of the crossings.
In `seconds.csv` of a whole 600 s on eight hosts, offline at scale 0.1, the busiest host had 1.14 times the mean's hops. With births and deliveries weighed in, it had 1.08 over the run,
and 1.15, 1.29 and 1.47 in the median, 95th-percentile and worst second. That file does not count crossings.

## What did not help

On eight hosts, for 600 s, with an earlier annealer that gave 1.14, 1.28, 1.36 and 45.2.

| | slot | busiest |
|---|---|---|
| Contiguous, by the mean of 32 slots | 1.26, 1.40, 1.59 | 48.4 |
| Two runs a host, without annealing | 1.28, 1.43, 1.57 | 50.6 |
| 16 slots surveyed; 64 | 1.16, 1.30, 1.44; 1.14, 1.27, 1.39 | 45.5; 44.8 |
| All 400 | 1.14, 1.24, 1.34 | 45.0 |
| Ten times the tries | 1.14, 1.27, 1.39 | 44.3 |

The sixteenth power was better in some cases and worse in others. So no fixed cut of planes will do much better: what is left changes from slot to slot, since a city's terminals all choose the same
few satellites, in whichever shell. Sharing the survey among the hosts would allow more slots, for about that 1%. It was not built, and each host spends up to 3 s of processor time on its own.

**Wrong guess.** That the 1.36 was nearly all such noise. Half of the excess was drift as the Earth turns, and the first slot's own noise, which the cut then kept for good.
[The earlier graph cut](placing-hosts.md) gained nothing because it, too, saw only the first slots.

## Cutting again at each slot: measured, not built

It would let eight hosts carry 14% more through a long run and 7% more through a short one, and sixteen 22% and 11%. These bounds leave out its costs:

- A plane's buckets, and the links of the terminals that stay on it, must reach the new host. Their state is known only when the old host has finished the slot, so there is no lookahead.
  Every host would stand still for a message's delay at each slot. With 1 ms in every 1.5 s, that alone uses most of the 0.1% of releases that may be late.
- An uplink's queue is booked up to 100 ms ahead, when its births are drawn. It would need a handover of its own, earlier than the buckets'.
- A lost host's satellites would be a function of time, in the log of changes, the summary and the view. A host that dies between giving a plane up and sending its state leaves it with no owner.

## Short links

Planes are joined into groups by their shortest links first, up to 3 ms; a way through a gateway is hardly longer. Joining stops when there would be fewer groups than hosts, or when a group would
outweigh both a host's share and what that host carries with ease. Under 0.5 ms only the first limit applies. So Halyard's two shells with 2.7 ms links stay whole on eight hosts. On sixteen at full load they are cut:
one is a tenth of the work, and keeping it whole would cost 1.6 times the share.

The network's own delay is not used. It is measured noisily, and the longest cut that costs no capacity is right for any network.

## Speed

Before they build, the hosts run a short probe on as many threads as they have workers, and exchange the results. It goes by the wall clock, so it sees other programs and quotas.
Hosts within 20% of the median count as equal. The first probe was a single 0.2 s, trusted up to eightfold. With four hosts on a machine whose load came and went, it gave one of them 117 M of 200 M hops.
Now the better of two probes counts, and a host counts for at most 1.5 times the median. Nothing follows a speed that changes during the run.

[placing-by-shell.md](placing-by-shell.md) and [moving-planes.md](moving-planes.md) have what came next.
