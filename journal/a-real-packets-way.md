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
