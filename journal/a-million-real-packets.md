# Toward a million real packets a second

**Problem.** Mainsail was `late` even at scale 0.03, because its 380 applications saturated the edge. The aims were 8 µs of thread time for a real packet,
a million a second over 100 endpoints, and Mainsail `valid` at scale 0.1 on 16 cores.

## How it was known

Timers in a prototype, on a Xeon guest with Mainsail at scale 0.1 and `--cores 0-15`. Each figure rests on one to three runs of 2 s. In µs a packet:

| part | calls, 33,000/s | downloads, 227,000/s | the prototype, 455,000/s |
|---|---|---|---|
| The send, with the endpoint's stack and its reader's wake-up | 9.5 | 6.6 | 2.2 |
| Four ioctls about `eth0`, and the send's stamp | 3.8 | 1.5 | 0 |
| Ring, access queues, release queue and records | 6.8 | 5.0 | 3.7 |
| Slower windows | 21 to 30 | 10 to 12 | 2 to 4 |

The rate stopped at 224,000, which is 32 frames a turn times the 7,000 turns that a busy thread gave its one receiver. And only a link of over 500 Mbit/s got more shares
or steering, so 200 links of 200 Mbit/s got what one does.

| the prototype, with one change | thousand packets/s | over 1 ms late |
|---|---|---|
| None | 222, 232 | 100% |
| Steering | 248 | 81% |
| No ioctls or stamps | 226 | 95% |
| 128 frames a turn | 351, 314 | 86%, 99% |
| That, with prefetching and fewer clock reads | 434 | 6.9% |
| Four shares, which workers serve | 446 | 47% |
| Four threads that run no windows | 364 | 20% |
| All, and a tick of 100 µs | 443, 468 | 0.02%, 0.4% |

**The roofline.** A bare send takes 1.7 µs with nobody to wake, 3.1 to 3.8 with sleeping readers, and 1.5 to 2 steered in batches. `sendmmsg` saves 0.1 to 0.2 µs, and a transmit
ring nothing, so neither was built. With reading and hops the floor is 4 to 5 µs, or five cores for a million.

## What was built

| change | how it keeps what the prototype skipped |
|---|---|
| A turn reads until the ring is empty, or for 100 µs | One comparison of the clocks serves up to 32 frames that were *seen* before it. The prototype went by their stamps, which a step back of the system clock would have made early |
| Shares, threads and steering go by the sum of the terminals' rates: a thread for each 2 Gbit/s | A few slow endpoints stay unsteered, since steering adds 0.1 ms to a round trip |
| `eth0` is asked about only after netlink has had news | The transmitter polls the socket itself, every 0.1 ms while it sends, so it is as fresh as the ioctls were. Before Linux 6.6 a frame over the MTU is dropped in silence, and news trails the change, so there every send still asks |
| A steered share of over 40,000 packets a second sends on a tick of 100 µs | The wait is in `released_ns`, and counts as lateness. It does not count toward joining segments. What a core has taken is asked at the next turn, and not just after the send, when the answer is always no |
| A **crew** of threads serves tasks. Workers join it as the tasks' measured time needs, up to half of the threads | They leave their slabs to the others, and still draw births when idle |
| Within the crew a task stays with its thread, unless it has waited 100 µs | A stalled thread is still covered |

**Not chosen.**
- A fixed number of edge threads from the scenario. Mainsail's links add up to 40 Gbit/s and its applications use a tenth of that, so it would take half of the cores from windows.
- Switching steering on with the load. Only root may write a live interface's `rps_cpus`.
- Having the sandbox's own netlink thread publish changes. It runs on the applications' cores, and nothing bounds how far behind it is.

## What it gained

A 32-core EPYC guest, with `--cores 0-15` and the applications on the other 16. Runs last 4 to 8 s, each with a new seed, and none was replayed. Rates are for one second of steady load, and include
acknowledgements. Busy threads are the sum of the scheduler's busy times, so they include windows. "64 flows" is 128 endpoints with BBR downloads, much like `bench/run real-load --scenario tcp-64`.
Three runs each, in turns:

| load | before | after |
|---|---|---|
| 64 flows of 150 Mbit/s, thousand packets/s | 55, 59, 61 | 517, 550, 561 |
| The same, µs of thread time a packet | 36, 34, 33 | 12, 11, 11 |
| Mainsail at 0.1, thousand packets/s in its third second | 111, 90, 94 | 145, 111, 205 |
| Halyard at 1.5, for 5 s | `late`, `late`, `late` | `late` with 18 s stolen, `valid`, `valid` |

The first three rows' runs were all `late`. With records packed by each thread, and two workers for real hops, 64 flows of 140 Mbit/s carried 668, 648 and 649 thousand on seven threads, still `late`.

On 12 cores of a busy guest, with five for applications, 50 flows of 50 Mbit/s went from 64,000 a second with all late to 308,000 with under 0.2% late, at **8.5 µs** a packet.
There 64 flows of 100 Mbit/s carried 558,000 with 0.6% late, at **6.6 µs**. Those are single runs, and neither was `valid`.

The demo on two cores of that guest, for 6 s, was `valid` in three runs of four, both before and after. No run was made on a kernel older than 6.6, which gets neither steering nor netlink.

**Each change by itself.** 64 flows of 100 Mbit/s, which fill five threads, so the rate is the inverse of the cost. In thousand packets a second:

| | rate |
|---|---|
| All | 460, 432, 444 |
| No steering, and so no tick | 201, 201, 193 |
| Ioctls before every send | 321, 358, 331 |
| No tick | 431, 438, 466 |
| Any of the crew takes any task at once | 423, 475, 412 |

So **neither the tick nor a task's staying with its thread has shown a gain.** But these runs were saturated, where every packet is overdue and every task has waited, so neither can act. They need a load that is on time.
On Mainsail, with no workers lent, the third second had 251, 244 and 245 thousand on 14.9 threads. With them it had 201, 229 and 261 on 12.5 to 13.6. About 80% were late either way, so **the crew has not shown a gain either**.
The reader's changes and the prefetching were not timed alone.

## What stops it

**All three aims are missed on 16 and 16 cores.** A packet costs 11 µs with 16 application cores, and under 7 with five. In a profile with six, the interrupt to the endpoint's core (`native_write_msr`) was the largest item of each
edge thread, at 7 to 10%, and no other passed 3%. The likely cause is that more cores are more often halted, and that waking one costs the sender an exit to the hypervisor. With 32 transmitters, a tick has only 1.4 packets for each.
The profile of the worker was cache misses on a packet's fields, in `note_real_hop`, `hand_to_edge`, `Intake::receive` and `EndpointLinks::arrive`.

Mainsail is 8.2 to 9.8 threads busy before its applications start, and falls behind near 200,000 real packets a second. That is about 20 µs each. Its hops are late while threads are still idle, so
the slabs that lent workers leave may be badly spread: a slab moves only once it is 200 µs overdue, and 28 do not divide evenly among 9 threads. Why windows slow down beside calls was not looked into.

**Tried, and not yet taken.** 64 flows of 50 Mbit/s on the busy guest, with six cores for skein and six for applications, in three runs of 4 s in turns:

| | thousand packets/s | µs a packet | `valid` |
|---|---|---|---|
| As built | 393, 403, 400 | 6.9, 7.2, 6.0 | 1 of 3 |
| Steered to three of the cores | 356, 334, and one that started late | 6.7, 6.0 | 1 of 3 |
| Two transmitters a share, with turns of 100 µs | 364, 361, 382 | 6.0, 6.1, 5.2 | 2 of 3 |

The last is a seventh cheaper, but a stalled send would hold up four times as many endpoints, and it has not been timed on 16 and 16 cores.

**Wrong guess.** That the recorder's one consumer was the next ceiling at 550,000. Without it the cost of a packet was the same.

**Next.** [The second round](threads-for-real-packets.md) took the two transmitters. Time the tick and the crew under a load that is on time, and remove what gains nothing.
Deal a lent worker's slabs out at once. Keep a real packet's propagation beside its handle, so that a hop does not touch its buffer.
