# A slot's start

**Problem.** With the [new scheduler](one-rule.md), a run at scale 1.4 on a Zen 3 had 0.73% of its releases late, and 86% of those were within 20 ms of a slot's start. The verdict allows 1.5 ms a slot.
The lateness peaked at 3.5 ms, and took 12 to 15 ms to clear.

Timers round each stage of a window showed three causes. In µs a slab, with 32 slabs on an 8-core Zen 5, offline at scale 1.4:

| window | before | after |
|---|---|---|
| an ordinary one | 26 | 26 |
| 5 to 2 ms before the slot | 32 | 30 |
| the last 2 ms | 39 | 34 |
| the slot's first | 398 | 142 |
| of which, adopting it | 296 | 51 |

| cause | remedy |
|---|---|
| Each downlink with a packet in the air was handed to its new satellite, through five cold cache lines in turn | Only those that could still be overtaken are, as between hosts, and their lines are fetched together |
| A slab set up its links in the new slot's cold tables while every other waited | `Buckets::prepare` does it 32 links at a time, from 20 ms before. Only the queues are copied at the start |
| Every packet in flight looks up its destination again within 4 ms, by the general path, at 27 ns each | A batch path, at about 10 ns |

Drawing births also began just as an epoch did, and kept threads away for 150 to 400 µs when all were waiting for them. It now begins a little later.

On the Zen 3 at scale 1.5, lateness at a slot's start now peaks at 1.0 to 1.3 ms.

**Wrong guess.** That the 100 ms after a start were slow because the route tables were cold. Fetching a slab's rows and the table of columns beforehand changed nothing: the first window was 5.6 times an ordinary one, against 5.5 without.
Those 100 ms simply have 12% more hops, as packets in flight go on to their terminals' new satellites.
