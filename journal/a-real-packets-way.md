# Where a real packet's time goes

**Problem.** After [the last round](downloads-on-four-cores.md) a real packet took 7 to 12 µs of skein's threads, where the aim is 5, and 16 cores carried half of the 1.5 million a second that is the aim.
Nobody had counted the whole way, or asked of each late packet what it had waited for.

All runs are of `bench/downloads.py`'s scenario, with BBR, on a 32-core Zen 5 guest with Linux 7.3. Compilers kept all its cores busy at idle priority, which makes every figure about a third higher than on a quiet guest.

## Before

`perf` sampled all the cores for 1.5 s, and each sample was put down to a part by its kernel stack. One run each, in µs for a delivered packet, of data or acknowledgement.
A floor is the cheapest bare send below, or else the part's copies at 10 GB/s and its unavoidable misses at 0.1 µs each.

| part of the way | floor | 8 downloads on four cores, 130,000 packets/s | 24 on 16 cores, of which skein has 8: 380,000 |
|---|---|---|---|
| The sender's call and TCP, with cutting into segments | 0.5 | 1.8 | 1.8 |
| The copy into the ring | 0.4 | 1.3 | 1.7 |
| **skein's own code**: ring, two access links, hops, rows | 1.5 | 6.1 | 6.9 |
| **The send**, and asking whether it was taken | 2.2 | 3.6 | 3.4 |
| **The interrupt** to the receiver's core, and freeing its buffers | In the send's | 1.5 | 1.3 |
| Cores' backlogs, both ways, and the receiver's TCP | 1 | 3.7 | 4.4 |
| The reader's wake-up and read, and its core's halts and timers | 1 | 4.1 | 5.8 |
| The recorder, the ring's keeper and the audit | 0.1 | 0.8 | 0.3 |
| **skein's threads**, without polling | **3.7** | **11.2** | **11.6** |
| The applications' cores | 3 | 11.7 | 14.0 |

With 32 downloads the eight cores fell behind, at 450,000 packets a second. So the threads were computing, and the cure is to give them less to do. The applications' cores would be full soon after.

Timers in the edge gave a packet's waits, in µs, for the typical one and the slowest 1%:

| wait | four cores | 16 |
|---|---|---|
| From `eth0` until skein reads it. A link's delay hides this | 21; 157 to 177 | 11; 127 |
| From its time until it is sent, with a tick of 250 µs | 121; 643 to 661 | 119; 415 |
| From then until the receiver's core takes it | 1; 333 | 1; 187 |
| **Its error** | **133; 841 to 1,035** | **129; 537** |

| why the late ones were late | four cores: 1.0% and 0.7% late | 16: 0.4% |
|---|---|---|
| They waited for the sender's or the receiver's core | 61%, 57% | 81% |
| They waited for their transmitter | 30%, 43% | 19% |
| The engine handed them over late | 9%, 0 | 1% |

Samples from those very milliseconds showed the receiver's core at work on its backlog, which also holds every segment that its senders cut, or not run at all. The transmitters were nearly always busy with a burst.

**The blame was wrong in all three runs.** It named `stalls` with a thread "only 21% busy", a burst of the engine's, and "the threads that serve applications". It went by the engine's waits, and those had made next to nothing late.
So the edge now counts what each late packet waited for, and that decides wherever real packets are most of the late releases.

## Other ways out

`bench/send_ways.cc`, which is in the history, sent cold frames of 1,514 B to 16 steered interfaces every 250 µs. These are the medians of the two quieter runs of three, in µs a frame. The third was up to 60% slower throughout.

| way | one frame for each interface | three |
|---|---|---|
| A packet socket and `sendmsg`, as built | 5.0, 3.3 | 3.1, 3.4 |
| `send`, from one buffer | 2.6, 2.8 | 2.9, 3.0 |
| `sendmmsg` for each interface | 3.5, 3.5 | 3.2, 3.0 |
| One `sendmmsg` for all | 2.6, 2.6 | 2.8, 2.9 |
| A packet socket and io_uring | 2.7, 2.7 | 3.0, 3.0 |
| A tap and `write` | 2.2, 2.2 | 2.2, 2.4 |
| A tap and io_uring | 2.3, 2.3 | 2.3, 2.5 |
| AF_XDP, in the copy mode that a veth has | 2.9, 2.8 | 2.4, 2.3 |

Batching calls gains nothing. Every way makes one kernel buffer for each frame and queues it for another core, and that is the cost.
A tap would save 0.6 µs, but its frames are read with no stamp of the kernel's, and skein would make the copy that the sender's core makes now. AF_XDP would save as much, pins memory for each endpoint, and can receive only with root. Neither was built.

## What was built

| change | why | by itself |
|---|---|---|
| **TCP segments that wait for one tick are joined**, as GRO would join them. Each keeps its row, and its wait is its error | The cost is in each kernel buffer | 0.6 sends a packet, against 1. With 64 downloads on 16 quiet cores, the edge took 18.1 and 18.9 s of thread time with it, and 19.9 and 21.2 without. In a third, noisy pair, 18.4 and 23.9 |
| **Buffers are taken, numbered and freed in batches**, and a ring's frames are fetched 16 at a time, with no locked instruction between them | Each such instruction waits for the cold copy before it, and every thread writes those counters | On the busy guest, the edge took 7.4 and 7.8 µs, beside 9.2 and 9.9 for the old code. That includes the joining, which alone gave 8.9 to 9.6 beside 9.1 to 10.4 |
| A share's two transmitters tick in turn | One thread serves both, so the second waited for the first | No difference on 16 cores, where each has a thread. On four the p99 error fell from 400 to 280 µs, but not with this change alone. Alone, on the busy guest, it was 379, 386 and 590 against 465, 525 and 398 |
| An endpoint's queue fetches its next packet ahead, and checksums are summed in vectors | They were 0.7 and 0.2 µs of the profile | 7.7 to 9.3 µs, against 7.9 to 9.4 without: within the noise |

**Taken out again.** Each was switched off alone, in three runs of 64 downloads on 16 cores. The third round lost seconds to the hypervisor, so these are the first two. With all on, the edge took 9.3 and 10.3 µs.

| without | µs a packet |
|---|---|
| Asking only of the newest send whether its core has taken it, and not once for each endpoint | 9.1, 9.4 |
| Turns of the receiver every 125 µs under load, and not 50 | 9.3, 9.7 |
| Fetching all of a turn's packets before its first send | 9.6, 8.7 |

**Tried, and not taken.** 36 downloads with eight cores each for skein and the applications, on the busy guest, in three rounds of 3 s:

| | sending, µs a packet | late, % |
|---|---|---|
| As built | 4.7, 5.2, 6.1 | 0.5, 1.2, 1.9 |
| A tick of up to 500 µs | 4.2, 5.1, 5.0 | 0.4, 3.0, 2.3 |
| Endpoints steered to half of their cores, for half as many interrupts | 4.3, 5.1, 5.9 | 8.4, 8.9, 7.5 |

**A bug that joining brought out.** The kernel refuses [some runs of tiny segments](bugs/tiny-joined-segments-are-refused.md), which cost a packet and half a second.

## After

On a 32-core guest that ran nothing else, the old code and the new took turns. The new still had the three changes that were taken out. None was replayed.
Runs on four cores lasted 8 s, three side by side and beside two demos. Those on 16 lasted 4 s. In the third round the hypervisor took up to 4.4 s from a run.

| | before: thread µs; late, % | after |
|---|---|---|
| 8 downloads on four cores, first two rounds | 8.3 to 10; 0.002 to 0.44. **3 of 4** `valid` | 6.1 to 7.0; 0 to 0.022. **4 of 4** |
| The third round | 8.7, 10; 0.56, 0.73 | 7.6, 8.3; 1.2, 1.7, with 0.7 s stolen where the old code had 0.1 |
| The same with Reno, which fills a third of each link | 12 to 14. 3 of 3 | 11 to 14. 2 of 3 |
| 48 with `--cores 0-15`: 710,000 to 750,000 packets/s | 13, 12, 14; 1.0, 0.03, 16 | 10, 11, 9.5; 0.04, 7.1, 0.01 |
| 72: 1.05 million | 13, 13, 13; 47, 66, 38 | 11, 10, 9.3; 7.8, 2.0, **0.07** |
| 108, with timers | | 1.30 to 1.39 million, nearly all late |
| The demo on two cores | 1 of 6 `valid` | 1 of 6 |

**As it is now**, with the three changes switched off and the timers on, on another quiet guest:

| | thread µs | late, % | `valid` |
|---|---|---|---|
| 8 downloads on four cores, for 8 s, four runs side by side | 7.8 to 9.9 | 0 to 0.13 | **11 of 12** |
| 62 with `--cores 0-15`, for 30 s: 850,000 to 880,000 packets/s | 10.4 to 10.7, in the edge alone | 1.6, 2.3, 2.0 | 0 of 3 |

In the second, the hypervisor took 6 to 8 s, and nine in ten of the late packets had waited for their receiver's core.
The first costs more than the 6 to 7 µs above. That may be the guest or the timers. But the three changes were judged only on 16 cores, so they may have gained something on four.

**TCP's throughput and round trips.** Each seed was run with both. The round trip is the sum of the two ways' mean delays, from `packets.csv`.

| | Mbit/s: before, after | ms: before, after |
|---|---|---|
| BBR, six seeds | 1,120, 1,120; 1,189, 1,189; 1,137, 1,138; 1,187, 1,188; 1,119, 1,122; 1,244, 1,245 | 58.1, 58.3; 58.6, 58.5; 56.6, 56.4; 58.1, 58.4; 56.2, 55.7; 60.1, 58.0 |
| Reno, three seeds | 375, 396; 409, 396; 338, 346 | 41.1, 40.5; 43.5, 43.2; 40.6, 41.5 |
| Reno, three seeds on the busy guest | 562, 526; 526, 547; 494, 471 | 51.0, 53.1; 46.7, 42.9; 40.8, 41.6 |

BBR's rate is the same to 0.3%. Reno's goes by random loss, and differs by up to 6% either way. CUBIC was not tried.
**A receiver does send fewer acknowledgements**, as it does behind GRO. The runs had 1 to 6% fewer packets in all with BBR, and 4 to 17% with Reno.

**Other traffic**, on four cores of the busy guest, in one run of 4 s each. QUIC is ngtcp2's, and a small flow is 15,000 datagrams of 100 B a second. Neither is joined.

| thread µs; late, % | one flow, as root | as an ordinary user | eight, as root | as an ordinary user |
|---|---|---|---|---|
| TCP | 30; 0.14 | 30; 0.03 | 6.1; 0.07 | 7.0; 0.11 |
| QUIC | 30; 0.01 | 24; 0.02 | 10; 0.01 | 6.9; 0.08 |
| Small datagrams | 18; 0.10 | 22; 0.21 | 6.4; 0.31 | 7.6; 0.85 |

One flow is not steered, and bears the cost of all the empty windows and turns.

With 200 endpoints, 100 flows of 20 Mbit/s or 2,000 datagrams a second had `--cores 0-7`, for 3 s. A whole test suite ran beside them, at a load of 270, and an ordinary user cannot raise its threads' priority above that.

| thousand packets/s; thread µs; late, % | as root | as an ordinary user |
|---|---|---|
| TCP | 319; 10; 0.19 | 181; 20; 40 |
| QUIC | 242; 11; 0.75 | 233; 18; 26 |
| Small datagrams | 199; 9.8; 0. An application failed, which was not looked into | 210; 15; 95 |

At a load of 150, ten runs of eight downloads on four cores were all `late`, with 0.10 to 0.69%. Six of them blamed stalls.

**Stalls.** At a load of 270, one of two threads that only polled the clock had been away for over 1 ms during 8.5% and 10% of the time. In turns with them, six downloads on four cores had 1.0% and 0.4% of their packets late.
The pollers had the two cores that the applications got, so this is only a rough comparison. Nothing was changed for it.

The table of parts, for 24 downloads on 16 cores of the busy guest. It was less busy than for the first, by perhaps a fifth.

| part | floor | before | after |
|---|---|---|---|
| The sender's call and TCP, and the copy into the ring | 0.9 | 3.5 | 2.4 |
| skein's own code | 1.5 | 6.9 | 4.6 |
| The send and the interrupt | 2.2, or 1.3 joined | 4.7 | 2.5 |
| Backlogs and the receiver's TCP | 1 | 4.4 | 2.9 |
| The reader, halts and timers | 1 | 5.8 | 5.4 |

With 72 downloads on the quiet guest, in the best of three runs, a packet waited 17 µs to be read, 107 to be sent and 1 to be taken. The slowest 1% waited 117, 345 and 79.

## What stands in the way

- **On 16 cores the threads are full.** With 108 downloads, reading took 3.8 to 4.1 µs a packet and sending 4.8 to 5.1. That is all of the 12 threads that serve tasks, so the workers helped, and over 99.9% of the late packets came late from the engine. 1.5 million at 70% busy needs 5.6 µs.
- **The same packet costs half as much again on 16 cores as on four.** It passes four threads, and this guest's cores probably span several dies, which it cannot see. No function has over 0.25 µs, and the largest all wait for a line.
- **An interrupt costs its sender 7 to 18 µs** on these guests, and each application core gets one on every tick.
- **An endpoint's core is held for up to 8 ms** while a TCP frees what one acknowledgement has covered, or as applications end. Every other endpoint on that core waits. Such waits, and cores that were not run, were most of the lateness wherever the threads had room.
- **The demo** is not helped, since it has no tick. Its late runs blame its applications, which share both cores with three hosts.

**Wrong guesses.** That joining would halve the cost of sending: a joined buffer costs more, so it saved a tenth. And that misses could be hidden by fetching earlier. Only the batches showed in whole runs.

**Not tried.** Joining datagrams, which Linux takes from 6.2. Reading a sender's 64 kB sends uncut, which would save its core about 2 µs a packet, but needs a ring with slots of two sizes. One fan-out group in place of a filter for each ring.
