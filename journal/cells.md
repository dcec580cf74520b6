# Cells

**Problem.** A real terminal shares its beam with its neighbours, and that queue is where a call meets their load. The nearest thing was a slow satellite, which is FIFO, one bucket for both directions,
and shared with traffic in transit.

## Who owns the queue

A cell's packets come from three places: real uplink packets from the endpoint's host, synthetic ones from the generator up to 100 ms ahead, and downlink packets from the last satellite.

| owner | what is wrong with it |
|---|---|
| Every host, as for busy uplinks | Real packets are not known ahead, so they could wait behind synthetic ones but never delay them |
| The endpoint's edge, drawing its neighbours' packets itself | Those packets would never cross the network or be released, and two endpoints in a cell would need one host |
| A rate for each member, worked out for each slot | No queue is shared: FIFO cannot starve anyone, and an idle member's share is wasted |
| **The satellite's worker** | Members must share a satellite, as in a beam |

Only the last was built. The first design for it expected changes to the plain hop, the crossing's format and the worker's turn. The first two were not needed:

- Going up, a window's due list is filtered before its hops, and a member's packet is put back for when it leaves the queue. Booking the satellite's bucket for that later time would make everyone else wait.
  A synthetic packet's count of hops says that it has passed, and already crosses hosts.
- Going down, the window's list of packets for terminals is filtered after its hops. A member's real packets stay in that list, so both kinds meet the queue in one order.

Without cells a window pays two tests.

## A fair share with no packets to wake

| option | outcome |
|---|---|
| Deficit round robin | Keeps packets, needs a timer, and must move them at a handover. Not built |
| A finish time for each member, at the rate over the number that are busy | Earlier packets were booked at a larger share, so the total is not the cell's rate. Not built |
| **Fluid backlogs, and a departure as if nothing else came** | The backlogs are exact processor sharing, and decide the drops. FIFO is the case of one user |

Offered 1, 2, 5 and 20 Mbit/s on 10, users get 1, 2, 3.5 and 3.5 within 0.02. The price is that a heavy member's packet does not wait for light packets that come after it, and that a packet costs time in proportion to the busy members.

## Handovers

A downlink's [handoff](queues-at-a-change-of-link.md) carries one time, and needs a flow. A cell has a backlog for each member, and may have no flow. So its state goes as a moved plane's does, and the
new host waits for the old to finish the slot. That pause was not timed.

**Not cured.** A packet that is on a member's uplink at the handover lands on the old satellite, and joins a copy of the queue there. Sending it to the new one would record a path with a link that its epoch lacks.

Offline, Gen1 over Berlin for 20 s, ten neighbours offering 200% of the cell, FIFO with 50 ms. A slot lasts 1 s, so at dilation 1 the excess should be a fifteenth of this.

| direction and rate | case | Mbit/s carried |
|---|---|---|
| up, 20 | a frozen sky | 20.00 |
| | handovers | 20.03 |
| | handovers, fair shares | 20.03 |
| | handovers, 6 ms of access delay | 20.11 |
| | handovers, and every member's own uplink full, at 3 Mbit/s | 20.77 |
| down, 100 | a frozen sky | 100.00 |
| | handovers | 100.05 |

## The call

`tests/system/test_cells.py` sends 0.8 Mbit/s each way through a cell of 10, beside five neighbours that offer 20. With fair shares it loses nothing, and its median wait is under 6 ms. With FIFO it loses about half, and waits about 50 ms.
