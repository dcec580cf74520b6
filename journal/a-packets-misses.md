# A real packet's misses

**Problem.** After [the last round](a-real-packets-way.md), 16 cores were full at 1.35 million real packets a second, and no run of 30 s was `valid`. The aims were 1.5 million for 30 s, 5 µs of thread time for a packet, and a `valid` demo on two cores.
[Halting cores](cores-that-halt.md) and [the demo](demo-on-two-cores.md) have pages of their own. Uncut sends were [taken out again](large-sends-are-cut-by-the-kernel.md).

Unless another is named, runs are of `bench/downloads.py` with BBR on a 32-core Zen 5 guest with Linux 7.3. They are at half the size: skein has eight cores, and applications eight.
The other 16 were compiling, and the same run's thread time varies by a tenth.

## The roofline

No function had over 0.5 µs, so small programs timed what the guest's memory costs.

| | ns |
|---|---|
| A line to another core and back, halved | 180 to 420 |
| A line of a buffer that has waited, when its address comes from the last | 160 to 180 |
| Reading 1,500 B of such a buffer | 350 |
| The same, fetched two packets ahead | 130 to 150 |
| Writing it, and then a fence | 370 |

So the 6 µs in skein's own code were some 30 misses, one after another. A packet waits for milliseconds between any two steps, and by then has left every cache, whichever thread had it.
Keeping it on fewer threads would therefore save little. Misses must overlap.

## Where the time goes

In µs for a delivered packet, from `perf`. The first column is of 36 downloads, which the old code carried, and the second of 56.

| part | floor | before | after |
|---|---|---|---|
| Walking three queues' chains, and the pool's | 0.1 | 0.8 | 0.2 |
| Fetching a packet for its send, and two checksums | 0.3 | 0.7 | 0.6 |
| The ring, and copies | 0.3 | 0.5 | 0.4 |
| A large send's read | | None | 0.5 |
| Access queues that hold packets until their turn | 0.1 | 0.5 | 0.6 |
| The rest of skein's code: links, hops, rows and the scheduler | 1 | 3.5 | 1.9 |
| Sends and interrupts | 1.3 | 3.0 | 2.5 |
| **skein's threads** | **3.1** | **9.0** | **6.7** |
| Cutting segments, backlogs and the ring, on the applications' cores | 0.5 | 4.4 | 1.8 |
| The rest on those cores, without halts | 3 | 8.8 | 7.2 |

The row of the rest is what the others leave of the threads' time. It and the last row also fall because fuller threads take larger batches.

## What was built

| change | why | by itself |
|---|---|---|
| **Free buffers are kept in bundles** of 16 numbers in a line | A taker walked a chain of lines that other cores had written | Taking fell from 0.18 to 0.08 µs |
| **A queue's packet names one 14 further along**, and the reader fetches that | Likewise | The three readers fell from 0.61 to 0.13 µs |
| **A tick goes round its stations once**, and first fetches all their packets | A turn went on while any packet was due. Under load one always was, so segments went one by one, and were hardly joined | 54 downloads: 7.9 and 8.1 µs with 0.12 and 0.31% late, against 8.4 µs and 1.1% |
| **Another thread's task counts as waiting from when it is seen to**, and a receiver is left to its thread for 300 µs | A receiver seemed to have waited all through its own last turn, so any idle thread took it, with its queues in another core's cache | 56 downloads, one run each: 7.1 µs and 0.15% late. With 100 µs, 7.4 and 0.36%. With neither, 9.6 and 34% |
| **TCP's large sends are read uncut** | The applications' cores were 92% busy with 54 downloads, and two fifths of that was for each segment's way to the ring | Those cores' time fell from 10.6 to 9.0 µs, and skein's rose by about 0.5. On Zen 3, with cores to spare, all the cores took 23 to 24 µs against 25, and lateness did not differ |

With all of them, 54 downloads for 30 s were `valid` at 767,000 packets a second, with 6.4 µs and 0.026% late. The code before had 7.9 µs and 1.5% late in the next run, and in two runs of 5 s, 1.1 and 51%.

**How a large send reaches the edge.** A frame that is larger than its slot leaves its start in the ring, and the kernel queues the whole on the socket (`PACKET_COPY_THRESH`). So order and stamps still come from the ring, and the keeper needs only those starts.
The socket must hold all that comes during a stall, which takes root or a large `rmem_max`. Otherwise the kernel cuts, as before. Only IPv4 is taken, since the cutter does not know IPv6's jumbo and routing headers.
Slots of 64 kB would have made the ring 40 times as large, and a ring of variable frames holds them back for a millisecond or more.

**Taken out again.** A tick of 500 µs for shares of over 160,000 packets a second. Its p99 error was 0.67 to 0.71 ms against 0.46 to 0.48, and a packet cost 7.4 and 7.1 µs against 8.0 and 7.0.

**Not built.** Joining datagrams. Skipping the second checksum of a segment that skein has cut, which would save about 0.2 µs. Numbering an access queue's tickets in order, for about 0.3.

**Wrong guesses.** That a packet on fewer threads would be the gain. And that the tick already joined all that it could.

## After

On three 32-core Zen 3 guests that ran nothing else. They are slower than the Zen 5, which could not be had quiet and whole. [The manual](../docs/performance.md#real-packets) has the table of TCP, QUIC and small datagrams, from the second.

| downloads, with `--cores 0-15` | thousand packets/s | thread µs | late, % | stolen from skein's cores, s |
|---|---|---|---|---|
| 45, for 30 s | 674 | 9.6 | 0.81 | 2.1 |
| 60, seeds 1 to 3 | 895, 880, 909 | 9.5, 9.2, 8.6 | 0.16, 0.82, **0.023** | 4.5, 2.6, 1.1 |
| 76, seeds 11 to 13 | 1,130, 1,152, 1,125 | 9.4, 9.4, 8.9 | 2.8, 2.3, **0.064** | 14, 15, 2.2 |
| 76, seeds 21 to 23 | 1,126, 1,131, 1,135 | 9.1, 9.1, 8.7 | 0.47, 0.39, **0.064** | 5.4, 5.8, 2.6 |
| Release 0.5.1: 76 and 48, for 6 s | 1,147 and 798 | 12 and 13 | 34 and 0.093, both `late` | 0.1 |

An earlier try of 112 downloads met a Zen 3 guest that lost up to 67 s in a run of 5. Its best two runs carried 820,000 and 910,000 packets a second with about half late, and nearly all of those had come late to their transmitter.

**The demo** was `valid` in 18 runs of 18, with 0 to 22 real packets late, of the 38 allowed. Release 0.5.1 beside it was `valid` in 4 of 6, with 13 to 54. At most 40 ms was stolen from any.
[On the first guest](cores-that-halt.md), eight runs that lost 10 to 70 ms were six times `valid` and twice `usable`, and eight that lost 180 ms or more were all `late`.

**TCP's throughput and round trips.** Eight downloads ran for 8 s with each seed, twice. Root had four cores, and so a tick and uncut sends. An ordinary user had 12, and so no uncut sends, and a tick only at times.

| | packets joined, % | Mbit/s: much joined, little | round trip, ms |
|---|---|---|---|
| BBR | 74 to 76, against 3 to 15 | 1,119, 1,120; 1,189, 1,188; 1,120, 1,104 | 58.3, 58.1; 58.2, 58.5; 55.8, 55.3 |
| Reno | 32 to 38, against 5 or 6 | 389, 400; 403, 359; 353, 354 | 44.2, 44.1; 38.6, 37.9; 37.4, 37.5 |

Reno's rate goes by random loss, so three seeds cannot show a change of under a tenth. CUBIC was not run, since these guests do not allow it as a default. BBR's runs had a tenth fewer packets when joined, which were acknowledgements.

## What stands in the way

- **The hypervisor takes even cores that poll.** It took 0.2 to 3% of skein's 16, and the verdict allows 0.1% of packets. A stall in a turn, or of a receiver's core, cannot be taken over.
- **1.5 million was not shown.** Half of a Zen 5 guest carried half of it for 30 s, in one run. A whole one may, but each of the eight receivers would be about 70% busy, and they fill first.
- **A packet takes 6 to 9 µs, not 5.** Sends are 2.5 of them, and half of the sends are acknowledgements, which cannot be joined. The rest is flat.
- **Eight flows of small datagrams on four cores are `late`,** with 6 to 11%. The four cores were 95% busy.
- **With 200 slow endpoints nothing was gained,** since their segments are too far apart to be joined. More packets were late than in 0.5.1, in one run each: 0.003 to 0.45% against 0.007% or less. Six more runs of TCP as root, alone on the guest, were all `valid`, with 0.002 to 0.03%.
- **A `late` demo still mostly blames its applications,** even where the hypervisor has taken 0.5 s.

## The application that failed

In the last round one of 200 applications failed in a run of UDP flows. iperf3's server answers a new UDP flow with one datagram, and never repeats it. The `starlink` preset loses 0.07% of packets on the way down, so about one run of 100 flows in 15 should lose an answer.
The sixth of a series of such runs did. That datagram's row was `no_link` with the detail `loss`, and its client ended with "unable to read from stream socket". With a loss of 15%, one client of 12 failed in the same way. No packet was lost by skein.
So did one in 16 further runs, with the benchmark's own seed and rates. The first failure's output was not kept, nor was that of another in the table's run as root, so their cause is inferred.
