# Managed queues where the bottleneck is

**Problem.** Only an endpoint's own link had a discipline, and it is seldom the bottleneck. Behind a busy cell or a full gateway link, a study of CoDel or L4S measured tail drop.
A router's bucket is one number, its hop runs in vectors, and the packet's handle has no free bit.

## One law for every place

The old `Backlog` owned real packets. Endpoints, cells and routers each hold a packet in another form.

| option | |
|---|---|
| A template for each law, over the packet's type | Three copies in the build, and every law in a header. Not built |
| **Laws order tickets, and the owner keeps the packets** | Built. A ticket has a flow, DSCP, ECN, size and time. What a law remembers is a few numbers, which can be sent to another host |

A law's turn gives one packet and says whether to send, mark or drop it, because DualPI2 may drop the last that waits. A full queue always takes the newcomer and asks for a victim, which may be the newcomer.
That replaced the hook `admits`, which no discipline used.

A synthetic packet's DSCP and ECT follow from its entry, so only the mark travels. Each synthetic flow has a queue of its own. Hashed with the real ones into 1,024, a call beside 200 of them would share a queue in 18% of runs.
A full FQ-CoDel looks for its longest flow at each arrival, so flows are in a heap.

Two things differ from the RFCs' pseudocode, and stay so that stored runs replay. CoDel counts its 16 intervals from when the next signal was due, also when an episode ends with a drop. And an endpoint's or a cell member's FQ-CoDel keeps empty flows listed while the link is idle.
The laws, and the plain model's copy of them, were written by a model from its memory of the pseudocode. Another then read them beside RFC 8289, RFC 8290 and Linux's source. RFC 9332's own text was not to be had. DualPI2 agrees with what other implementations and an article quote from it: the formulas for alpha, beta and the period, which `tc` has too, the 15 ms target, the 100 ms round trip, the coupling of 2, the ramp from 0.8 to 1.2 ms, overload at 25%, and the classic sixteenth. Only the number of packets below which the ramp marks none is still from memory. Nothing was run beside Linux's queues.

| difference | |
|---|---|
| FQ-CoDel spared a packet with up to 1,500 B of its own flow behind it. Section 4.4 of RFC 8289, and Linux, count all flows | Mended. Every flow could keep two packets queued with no signal, however many flows there were. The plain model had the same fault, and the law's test had one flow. An endpoint keeps the old rule up to scenario format 6 |
| A full FQ-CoDel drops only what the newcomer needs. RFC 8290 drops half of the longest flow, up to 64 packets | Kept. The RFC does that to search less often, and here a heap does |
| Linux's DualPI2 has a period of 16 ms, gains of 0.16 and 3.2 Hz, and a classic tenth. The RFC's formulas give 15 ms, 0.15 and 3 Hz | Kept |
| Linux's DualPI2 applies no probability while under two full packets wait, and marks L4S packets at a step, not on a ramp | Kept |

## Routers

| option | |
|---|---|
| Decide as the packet arrives, since a FIFO's wait is known | Nothing is held, but CoDel's rule for the last packet needs what comes later, and the other three reorder. It would be a second CoDel. Not built |
| A fixed keeper for each link, as cells have | Every hop would make two trips, and halve the lookahead. Not built |
| **A queue in front of the ordinary bucket** | Built. At each turn it books one packet by the old rules, so rates that change, bursts and antennas needed nothing new |

Plain hops must not pass waiting packets. Sending the whole router the careful way, as `record.buckets` does, would slow its other links. So the queue puts an impossible time into its bucket, and keeps the true one.
The vector code already leaves for a full bucket, and has no new instruction.

The first plan kept each packet's delay from the epoch of its arrival. That breaks the lookahead, which goes by the present delays, and after a move the hop would be recorded by a host that did not have the satellite then.
So a packet takes the epoch of its turn. A link that has ended has no lookahead either, so its packets are routed again and do not drain.

Emptying the queues into their next host as ordinary crossings would lose the law's state at each move, and the answer would depend on the hosts. So packets and state go as bytes with the satellite.
A real packet that comes to its destination's host that way may find that its payload is still on its way from a third, and the move waits for it.

### What it costs

Halyard for 1 s, offline with one worker, with the discipline on every link between routers. In seconds of the processor, on a busy machine:

| | every packet that must wait is held | waits of up to 20 µs are not |
|---|---|---|
| `tail_drop` | 4.6, 3.3, 3.4 | 4.1, 3.9, 3.5 |
| `codel`, which holds none that waits under `target` | 5.4, 4.8, 5.1 | the same rule |
| `fq_codel` | 43, 46, 47 | 6.9 |
| `dualpi2` | 55, 44, 36 | 6.0 |
| `priority` | 43, 41, 40 | 4.9 |

The guess that few packets would find a link busy was wrong: on a loaded link many wait for one or two others. Holding one fetches the queue, the law's state and the packet's flow, and none is in the cache.
A real router's discipline does not see its card's ring either, so a packet that would wait 20 µs or less is now booked at once. An urgent packet can wait that much longer.

## Cells

A cell has a queue for each member, and cannot serve one that is in an outage or whose own link is busy.

| option | |
|---|---|
| A law for each member's queue | Right for `fair`, and built for it. Under `fifo` a member with a packet or two is never signalled, however long the cell's queue |
| **One queue in front of the members'** | Built for `fifo`. Each law is then exactly itself. What an outage held rejoins it, or a sparse flow would wait behind every member's backlog after each handover |
| That for `priority` too | A slow member's backlog would pass urgent packets. So members are ranked by their next packet's DSCP |

## Checking it

`control_laws_test.cc` checks each law against figures worked out from its formulas, and `test_managed_queues.py` finds CoDel's drop times in `packets.csv` at each of six places.
The plain model has all of it. Its random worlds give each kind of queue a discipline, change them by events, and move satellites between up to five hosts. Four of the first 40 seeds differed:

- A real packet's terminal came back from a `down` while it waited, and it was not told the new satellite.
- In three, an event took a `fifo` cell's shared queue away, and the two programs ranked its packets by different times. Both now go by when a packet joined the cell.
