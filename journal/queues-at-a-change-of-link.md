# Queues at a change of link

**Problem.** [One rate through handovers](one-rate-through-handovers.md) left two faults, which the manual listed as caveats. An antenna's old link
drained beside its new one. A synthetic downlink's queue moved as packets, which took up to 10 ms, so newcomers overtook them.

Any cure had to leave plain hops alone, and give hosts at least one ground link's delay of lookahead.

The table counts packets delivered through a 10 Mbit/s link that is offered 40 for 3 s, with ten slots a second (the scenario of `handover_test.cc`).
The rate allows 3,000 and the last queue.

| link | queue | before | after | allowed |
|---|---|---|---|---|
| gateway to satellite | 2 ms | 3,056 | 2,993 | 3,002 |
| | 20 ms | 3,578 | 3,020 | 3,020 |
| | 500 ms | 11,874 | 3,500 | 3,500 |
| satellite to gateway | 2 ms | 2,891 | 2,824 | 3,002 |
| | 20 ms | 3,437 | 2,873 | 3,020 |
| | 500 ms | 11,928 | 3,372 | 3,500 |
| synthetic downlink | 2 ms | 2,837 | 2,887 | 3,002 |
| | 20 ms | 2,979 | 2,980 | 3,020 |
| | 500 ms | 3,504 | 3,504 | 3,500 |

The 4 more are packets still on their way at the end.

## Downlinks: hand off the state

The first journal entry rejected sending the queue's end to the new host, since it is known only at the slot's end. It had missed that a packet need not be
booked until it could land. So the new satellite's host holds a moved terminal's packets for the least delay to the ground, 1.75 ms in Halyard, and the old
host has that long to send two times: the queue's end and its last arrival. The rule is then an endpoint's, and the reference model needs only one bucket.

| also considered, not built | why not |
|---|---|
| Move the packets in 1.75 ms, and hold newcomers | The new host also needs their order, what is left of the one being sent, and the last arrival over the old link. A crossing has no field for those. The packets would pass the new satellite's bucket in one burst |
| Let the old link send for 10 ms more, and start the new one then | An idle terminal's packets would wait up to 10 ms at each handover |

The two times travel as crossings that no packet can be, so frames, watermarks and the counts between hosts are unchanged. A lost packet still takes its turn,
so a handoff can be due after the last packet has ended. The host counts it as in flight, or a run could end between its sending and its receipt.
[A typed message](handing-uplinks-on.md) has since replaced both.

**Not cured.** A 2 ms queue still carries 96% of its rate here. The test shows that the link is never idle while it has a packet: after a handover, none
reaches the new satellite for some milliseconds. An endpoint's link has the same gap. To close it, routes would have to aim at the next satellite before the handover.

## Antennas: route the rest again

Handing off state does not suit them. A packet that lands at a gateway may go on to any host, so its flight time is already spent as lookahead.
Instead an antenna sends nothing once it has turned, and what is left is routed again from where it is. That is also what the hardware would have to do.

**What failed.** A satellite first let each packet go at the turn that it would have had, so as not to overflow its other links. Each old satellite then kept a whole queue for
half a second, and the 500 ms case delivered 4,530 packets, long after the traffic had stopped. It now passes them on as fast as its bucket and one link allow.

**The cost.** Towards the gateway, the new link is idle until packets reach the new satellite: about 4 ms at each turn here. Putting the queue there at once would close that gap,
but a real packet's recorded path would then jump between satellites with no link. A satellite with no other route loses its queue, where it used to drain.

## Halyard

Offline, scale 1, 5 s, 97,752,122 packets. One host and three give the same digest.

| | before | after |
|---|---|---|
| hops | 996,977,612 | 996,913,998 |
| mean delay | 28.762 ms | 28.769 ms |
| `queue_full` | 913,515 (0.935%) | 916,942 (0.938%) |
| `no_link` | 0 | 0 |

## Handovers that nothing foresaw

Only links that were busy past their slot's planned end were watched. A change cuts a slot short, so a terminal whose satellite it took down got an empty queue. 200 random seeds had not shown it;
a frozen sky, where no queue outlasts a slot, does.

Watching every link that is busy past its epoch would put the cost on runs with no changes. Instead, in a slot that starts before an earlier one was to end, one worker a host looks at every terminal that has a new link.
That reads 4 B a terminal, and was not timed.
