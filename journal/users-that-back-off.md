# Background users that back off

## The problem

Open-loop load is wrong wherever a link is full. In one cell, BBR got 20 Mbit/s beside real CUBIC users and 7.7 beside synthetic load, and a call's delay was 78 ms against 29.
Real programs as background would give the truth, but a host carries about half a million of their packets a second.

[The manual](../docs/users.md) has what was built, and [the keepers' page](../src/dataplane/keepers/README.md) its rules. All checks here were run by models.
The [count of arrivals](bugs/lost-acks-count-as-lost-data.md), [the handshake](bugs/small-objects-overstate-goodput.md) and [the finding of losses](bugs/users-collapse-when-reordered.md) have since been replaced, and [PRR and the reaction time](bugs/share-turns-on-phase.md) were judged wrongly below.

## How much of TCP

A prototype switched each part off in turn, against 39 cases measured with Linux. With all its chosen parts it missed 5 of 129 figures by over 20%.

| part | without it | kept |
|---|---|---|
| One reduction for each window | 30 misses | Yes |
| CUBIC's curve; its Reno floor | 24 misses each | Yes |
| A timeout | Flows die in outages | Yes |
| Acknowledgements as packets, one for two | A real rival gets 22 to 40% less | Yes |
| A drawn reaction time, up to 1 ms | Flows lock each other out | Yes |
| HyStart | Web users lose three times as much | Yes |
| Undoing a reduction | A route change looks like loss | Yes |
| A scoreboard, PRR, tail probes | Nothing | No |
| Pacing | Better: with it, an unpaced rival's share halves | No |

**Sequence numbers.** A packet has 31 bits to spare. The prototype split an acknowledgement's evenly, which capped a window at 4,000 packets without a word.

| option | verdict |
|---|---|
| A wider buffer and crossing | Every open-loop packet would pay |
| Bits hidden in the time of birth | It would change the order of packets |
| A count of losses that catches up over several acknowledgements | It needs a sign for reordering, and still wraps |
| **20 bits of number, 10 of count, 1 of echo** | Chosen. Only the number must span a window. The count must span the gap between two acknowledgements that arrive |

So the only cap is TCP's own gigabyte. If over 512 acknowledgements in a row are lost, the sender takes the data for lost too. That errs towards backing off.

**The handshake** would need a third flow, since a packet's size follows from its flow. The first packet of data goes alone instead. It can be lost like a SYN, and an object has at least two.

## Where the state lives

| option | verdict |
|---|---|
| With the terminal's satellite | 64 to 84% of handovers change host, and the state would have under 2 ms to follow |
| Deliver where the packet lands, and send the keeper a notice | It saves reading a buffer, but needs a new kind of message between hosts, with its own accounts. Not built |
| **A fixed keeper, to which the packet itself goes** | Chosen. Cells already had the post, the entry points and the rule for a lost host |

A new link's packets are booked late, after its handoff, which leaves them no lookahead. The prototype halved the handoff's time, and so the lookahead: 0.875 ms.
Now those few packets land up to 1.75 ms later instead, and all others keep the whole 1.75 ms. In the prototype a lookahead that was too long still gave the right digest in several runs, so the check is an assertion in release builds.

**PoPs.** A destination must follow from the flow, and a PoP's best gateway changes with the slot. A node for each PoP would have touched the plain hop. So a connection has a pair of flow numbers for each fibre, which are worked out and take no memory.

**Load along a path.** Terminals placed beside a ship loaded its path in 5 of 20 slots. `along` sends to the endpoint's own column of the route table, so it cannot miss. Its first version offered `busy` from each of its 16 flows. The reference model shares that code and agreed; a system test that counted packets caught it.

## Is it exact?

- 226 random scenarios matched the reference model, packet for packet and tally for tally, on 1 to 4 hosts with moves, cells, PoPs, managed queues and changes. Eight are kept as tests.
- 100,000 web users with 308,000 handovers and 9% loss gave one digest on 1 and 3 hosts.
- A real Reno flow beside four users, on three hosts, replayed with all 12,279 packets and the digest identical.

## Is it true?

The manual has the table. The 16 new cases were written before any synthetic run of them, and the model was not changed afterwards. They use Reno and BBR, since the machine allowed a scenario no other. So CUBIC is compared only on the cases that shaped the prototype, and its six cases with a real CUBIC rival were not run again.

Two new cases were moved. On the equator, synthetic users 1 m apart got 36 Mbit/s through a 25 Mbit/s laser link, and 107 through one of 60. That was right for the scenario. With no phasing, satellites 2/0 and 14/12 start at the same point over 30° east, so the users split between them and had two routes. With 14/12 down, goodput through the 60 Mbit/s links fell from 113 to 57. At 4° north both kinds were run again, and agree.

## What a second look found

A model that had written none of this tried it from the manual. 150 random scenarios gave the same digest and tallies on one worker as on two workers of 1 to 3 hosts. These were wrong:

| what | before | now | cause |
|---|---|---|---|
| Timeouts of one user in a minute, after a fade from 1 Mbit/s to 20 kbit/s | 90 | 2 | Any acknowledgement undid the timer's doubling, and each expiry ended the measurement. Karn's rule keeps the doubling until a round trip is measured |
| Its mean round trip | 0.13 s | 2.0 s | The same |
| A 40 kB object over a round trip of 1.2 s | 4.7 s | 3.7 s | Only the answer to its last try ended a handshake |
| The second of a stall that lasts until `stop` | The run's last | The entry's last | Videos were closed once, at the end |
| `lost` between two groups, after losing two hosts | 522, in a run that lost 373 | Null | It is a difference of two hosts' tallies, and one's last second is missing. Counting at each drop would cost every packet a look-up, and still miss what the lost host dropped |
| `check`'s least load on a path from a PoP with `busy = "150 %"` | 0.01% | 150% | The forecast always took the PoP's nearest gateway |

The reference model shares the senders' code, so it could not show the first three. The synthetic users of all 16 validation cases, run offline without their real programs, keep their digests.
Placement still takes a PoP's nearest gateway. That steers only the balance between hosts.

## What it costs

The aim was 400,000 web users `valid` on 16 cores, at 250 ns for a delivered packet of data. **They are `valid`, and the cost is missed.** On a quiet EPYC guest, with seeds 1 to 3, in ns of the host's whole processor time for each packet of data, which comes with half an acknowledgement:

| | 4 cores, offline | 16 cores, offline | 16 cores, 16 s of real time |
|---|---|---|---|
| First version | 424, 416, 423 | 732, 758, 717 | `valid` in 3 of 3; worst release 2.5 ms late |
| Prefetches spread out, packets written in place, no second look-up at gateways | 413, 421, 419 | 714, 740, 717 | `valid` in 3 of 3; worst 1.1 ms |
| That, with one slab for each thread | 402, 433, 411 | 660, 666, 661 | Not run |

Counting acknowledgements as packets, the middle row is 278 and 480 ns. The first two rows ran under `perf` on 16 cores, and the last did not.

- I expected 15% from the second row, and got 1 to 2%, which is within the noise. The misses moved and did not shrink. Its three changes were not timed apart.
- One slab a thread was no faster by the wall clock (6.8 to 6.9 s against 6.6 to 6.9), so it was left out.
- The same packets sent open-loop are the floor. On four busy Xeon cores, in turns, they took 160 and 134 ns, against 394 and 346. So 250 leaves the keepers about 100 ns, and they take over 200.
- On 16 cores, taking and posting parcels is a fifth of the time. Thirty slabs each post to all thirty, twice over, and a parcel must leave within about a millisecond, so it holds only a few packets.

The next design to try is a keeper that follows its terminal's satellite among one host's workers, where state need not be copied. Most packets would then never change worker on the way to or from it. It needs a rule for packets and alarms that are due in a later slot.
