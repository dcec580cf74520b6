# What `check` and `path` cost, and the memory that `check` missed

Times are processor time on a 32-core EPYC guest that was busy with other work, so only the ratios mean much.

## The estimate
Users' scenarios took five times what `check` said. Each cell is estimate / peak of an offline run, in MB.

| scenario | before | after |
|---|---|---|
| 400 satellites at 20,000 km, 300 gateways of 100 antennas, 1 ms epochs | 173 / 897 | 877 / 891 |
| One terminal with a full 30 s queue, at dilation 150 | 954 / 4,733 | 946 / 961 |
| 30 s queues at overloaded satellites, for 3 s | 170 / 394 | 320 / 394 |
| 30 s queues at overloaded terminals, for 3 s | 1,050 / 215 | 200 / 214 |
| 3 s queues at overloaded satellites, 3 M packets a second; tried only after the fitting | | 602 / 655 |

**Antennas.** An epoch was taken to cost 70 B a router, which was fitted where a router has four links. It is now summed from the sizes of its arrays.

**One long queue.** A packet that would leave in 30 s made a worker wait for that slot, so 300 route tables were built. We modelled that: the longest wait that any
uplink could reach. It then gave 6,280 MB for a run of 960. Meanwhile the dispatcher had learnt to hold such a packet until its slot is in sight (9ac4238), and the
memory was no longer needed. The model was deleted before it was committed.

**Many long queues.** Found by trying more extremes. Only the waits of packets that are delivered were counted, and as if the queues were full from the start.
Now every queue counts, up to what the excess could put in it during the run. That still gave 365 for 598 on five workers. The rest was in their wheels, where each
window that has a packet takes a chunk of 4 kB: 67 MB a worker once queues reach round the whole lap. Counting that for every worker then gave 449 for 228 where one gateway was the only
bottleneck. So it counts for no more workers than there are full queues, and a waiting packet counts 90 B, which was fitted to these runs.

## `check`'s own memory
It solved the whole route table to walk 200,000 flows through it once: 12.7 GB for 198,000 satellites and 80,000 terminals.

| option | |
|---|---|
| Sample fewer flows, and solve only their columns | With 2,000 destinations each sample stands for so much that it overloads its links alone |
| Give each part its own table, with the gateways' columns | Those are the dearest, and would be solved again for each of 50 parts |
| **Narrow the stride, and solve a range of columns at a time** | 0.8 GB, and the same traffic figures |

With a stride of W, `router * W + column` is still distinct for any W neighbouring columns. So neither the solver nor the readers changed, and forwarding pays nothing.
A table that could pass 1 GB is also shared among threads: 62 s of waiting became 8.

## `path`
A day took 91 s. Two thirds went on measuring every link in each epoch, and most of the rest on placing every satellite and on the digest. Now an epoch is
measured only along the slot's route, by the same code, and a test holds it to whole epochs. An hour of the demo's sky went from 7.4 s to 0.52, with the same bytes.
An epoch with no path still places every satellite, to name the highest.

`--step` at first built every slot on its way, and saved only a third. A slot that is stepped over needs no links and no routes: only the
terminals' choices carry on to the next. A day now takes 14 s, or 2.1 with a row a minute; on the same machine it had taken 157.

## Packets that are held

`check` counted the steady queues of the first slots. So it missed what a long outage holds, and what piles up under a later fade. It also took a packet in a terminal's [long queue](long-queues.md) for 90 B, where runs show about 210. Obstructions hold nothing.

It now adds the most that outages hold, and models one slot at the deepest point of up to eight events. Rehearsing as far as each would take as long as the run.
In MB, for 2,000 terminals with queues of 2 MB and 400,000 packets a second, offline for 24 s. The sizes were fitted to these same runs:

| | `check` before | after | the run's peak |
|---|---|---|---|
| Nothing held | 101 | 101 | 110 |
| Held outages of 2 s | 122 | 288 | 328 |
| Of 8 s | 140 | 1,074 | 1,122 |
| Of 8 s, with queues of 20 kB | 139 | 335 | 383 |
| Of 1 to 8 s | 140 | 324 | 328 |
| From 5 s, links carry half of their load | 393 | 852 | 933 |
| From 14 s to 20 s, a delay of 2 s | 101 | 181 | 218 |

The first try gave 252 for the outage of 8 s. It counted all that an outage holds as soon as a rehearsal had passed its start, and it left out that those packets leave together, and so also need a packet's usual 145 B.
The test is `MemoryCountsThePacketsThatAnOutageOrALaterFadeHolds`. Real packets are still left out, since `check` cannot know what applications send.
