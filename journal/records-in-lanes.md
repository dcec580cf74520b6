# Records in lanes and columns

**Problem.** A million real packets a second need their records kept. Every thread copied each entry and ending into one queue. One thread then took two locks for it, added it to two trees for the live view, wrote it as varints and ran zstd on the lot.
In Mainsail with many downloads, runs stuck at 360,000 to 550,000 packets a second on a Xeon guest, and reached 900,000 with packets' records off. A full queue put edge threads to sleep for 5 ms.
The writer also took 0.3 to 0.5 of the one core that builds slots, and a slot of 2 million terminals, which needs 0.9 of it, came late.

`perf`, over 3 million packets between 200 endpoints, gave the writer's thread 1.0 µs a packet: about 300 ns in zstd, 200 in varints, 130 in the flows' tree, 100 in the active pairs' tree, and 100 in the queue and locks.

**Roofline.** A packet has 43 fields in 200 bytes, of which about 20 vary, and they hold 20 to 30 bytes of information. One cycle to look at each field, five to pack each that varies, and three hash look-ups come to about 220 cycles, or 70 ns. Moving 30 bytes on to a block is another 10.

## Options

| design | cost a packet | why, or why not |
|---|---|---|
| A queue for each thread, and several encoders | The same 0.8 µs | Not built. It needs a whole core for each million, which the plan of 16 cores does not have, and 200 bytes cross between cores |
| The same varints and zstd, on the threads that write | About 0.6 µs of the edge's 5 | Not built |
| **Columns, packed by the thread that writes** | See below | Chosen. It needs no core of its own, and grows with the edge's threads |

**Columns.** 128 records are stored a field at a time, as bits above the least value. A field that does not vary costs two bytes a batch. One that often repeats, as a flow's ports do in a burst, gets a bit map of its changes.
`sent`, `released` and `node` are foretold from other fields. This changed part format 5 before its release. Rows of the same kinds are still read, as older formats need.
I expected it to be larger than zstd's output, and it is smaller: zstd finds little in varints of noisy times, and bytes waste half a byte on each.

**Lanes.** Each thread has two sheets, and a shared round number says which to write on. A record costs one uncontended atomic add, and the thread never waits for the writer unless 32 MiB are unwritten. That is about a million packets, where the queue held 150,000.
Each sheet has its own hash tables for the live view, so the writer's thread adds up pairs and not packets.

**The trap.** `unrecorded_after_ns` promises that a lost host's rows are whole up to a time. One queue gave that for nothing. With lanes, two threads that take turns at one endpoint put its entries out of order, and a part may break off between their batches.
So all lanes change sheets at one instant, and a round's entries count for that time only once its closing mark is there. Emptying lanes one after another would not do: an entry could go into one that was just emptied, and a later one into the next.
One block for each round would do without marks, but after a stall it would be 32 MiB, and the merge's memory follows the size of blocks.

My first version freed a round's room once it was in the block encoder. `PartWriter.WaitsForAStuckSink` showed that a stuck sink then held one round more than the limit.

## Figures

`build/bench/records_bench`, on three cores of a busy EPYC guest: the range of three runs in turns. It has 400 uneven flows with noisy times and no bursts, and counts them for the live view. Its sink only counts bytes.

| | before | after |
|---|---|---|
| Most packets a second, from one thread | 1.3 to 1.4 M | 6.0 to 7.5 M |
| From four threads | 1.1 to 1.2 M | 13 to 18 M |
| At a million a second from four threads: ns a packet on those threads, with the benchmark's own work and sleeps | 118 to 138 | 220 to 258 |
| The same, on the writer's thread | 624 to 751 | 42 to 59 |
| Bytes a packet | 38 | 31 |
| Bytes a packet in bursts of eight, one run | 33 | 21 |

So the edge's threads pay about 0.1 µs more for a packet, and the builders' core 0.65 µs less. Flat out, one thread takes 126 to 156 ns and the writer 21 to 29, which is twice the roofline.
In an offline run of 3 million packets the part fell from 110 to 65 MB, and `packets.csv`, `flows.csv` and `delays.csv` kept every byte. There a worker's 160 ns went to columns (86), hash tables (42) and copying in (30).
Lanes and columns were built together, so neither was timed alone. No real-time run at a million packets a second has been made with them.

## Left

- Captures still go through the one queue and zstd, since their order at equal times matters. `record.pcap` at these rates makes a run late.
- The writer's thread, the spool and the mirrors' sending stay on the builders' cores. They only move bytes. Offline, the spool took about 0.13 µs a packet, with its wake-ups. Mirrors were not timed.
- Packing is scalar. Vectors might save 40 ns of it.
