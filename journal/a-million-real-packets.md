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
