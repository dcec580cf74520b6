# Exact order everywhere, and one loose rule

Exact order stands. [The loose rule is gone](no-loose-order.md).

**Problem.** A run could be `valid` with wrong answers. Three mechanisms let a packet meet a queue out of turn, and the verdict counted only part of what they did:

| mechanism | what it got wrong |
|---|---|
| Workers waited 400 µs for a stalled one, then went on | A stall changed fates |
| Stragglers could overdraw a bucket | Two hosts delivered more than a link's rate |
| Early booking ran a real packet's last satellite up to 2 ms early | The queue that it found was up to 2 ms old, and nothing counted that |

We knew from small scenarios whose right answer can be worked out by hand, such as one full link fed from two hosts. Each mechanism had been added to cure a kind of lateness, and each had bought time with an answer.

**Chosen** (dba00d4). One mechanism in place of the three. Every source of packets has a watermark, and a 125 µs window runs when all have passed it. The sources are the workers, the edge and the
other hosts. Offline and real time are then the same code, and [a replay](replay.md) must give the same nanoseconds. In an independent check 44 of 44 exact runs replayed identically.

What had to be worked out:

| question | answer |
|---|---|
| What is the edge's watermark? | The time up to which its ring has been read, plus the least uplink delay. The kernel can stamp a packet before we see it, so such a packet enters at the watermark and carries the difference as `lag_ns` |
| How far ahead may a host promise? | By the shortest link cut between that pair in that epoch, or a gateway's downlink plus its relay. One figure for the whole sky made every pair as slow as the worst |
| A real packet's last hop has only a downlink's delay to cross the network in | A downlink waits only for the hosts of its own satellites, and an urgent real packet gets a frame of its own. This does not fully replace early booking: see below |
| A TTL runs out at a router, and the answer must enter in order | The expiry is decided one link ahead |

**Between machines, waiting is not enough.** Eight 8-core guests on a tunnelled network with round trips of 0.6 to 1.4 ms, Halyard at scale 1, single runs of 8 to 10 s:

| build | late releases | late real packets |
|---|---|---|
| 9bb883b, which never waits | 0.4 to 1.0%, and 0.3 to 0.6% out of order | 2 to 4% |
| dba00d4, exact | 82 to 84% | |
| dba00d4, loose | 3 to 4% | 44% |
| af8bd7e, loose, with [one scheduler](one-scheduler.md) | 0.4 to 3.9% | 1.4 to 7.6% |
| that, where a waiting worker may give up by itself | 0.07 to 0.17% | |

In exact order every host runs at the pace of the slowest message of all 56 streams. So loose order stays, for networks with a tail, as the same protocol with a limit on waiting.

**The loose rule.** A late packet enters when it is found (`Slip`). It sits in the intake, so workers have no second path. The other candidate was to run the one bucket again from the packet's time. It was not built, and so not measured:
the packets that have left that bucket are already in other queues and on other hosts, so it would be exact for one hop only. [What loose order may call valid](loose-order.md) has the rest.

| patience | late real packets |
|---|---|
| **300 µs** | 1.8% |
| 0 | 4.3% |
| giving up 200 µs before the window ends | 7.4% |

**What failed.**
- Packets for a slot not yet built were kept in one list, scanned at every turn. A host that fell behind held millions, and its drain took ten minutes. They are now kept by the millisecond (cceedd6).
- Draining a run counted as lateness, because the count of the kernel's refusals was fetched over netlink in the receiver's turn, which now holds a watermark. Anything slow in such a turn stops every worker.

**Wrong guess.** That with the synthetic packets on time, the real ones would be too. Their first and last hops have no later link to catch up in, and early booking had given the last one 2 ms that it did not count.
Working out the last departure exactly, about 1.3 ms ahead, might win most of that back. It is not built. [Frames](frames.md) has the figures.
