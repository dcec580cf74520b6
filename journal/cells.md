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

Offered 1, 2, 5 and 20 Mbit/s on 10, users get 1, 2, 3.5 and 3.5 within 0.02. A packet costs time in proportion to the members that have sent lately.

"As if nothing else came" proved wrong for bursts. Light members have next to no backlog, so a burst that fitted the queue left at the cell's whole rate, however busy the cell was: 40 ms of data took 40 ms
in a cell that was half full, where sharing gives 80. So the wait for a packet's turn now supposes that each other member goes on at its recent rate, and that gives 80 within 2.
Bytes are halved every 100 ms, and a member that falls silent is forgotten sooner, or it would slow the others for half a second. It is an estimate: only keeping the packets would be exact.

## Handovers

A downlink's [handoff](queues-at-a-change-of-link.md) carries one time, and needs a flow. A cell has a backlog for each member, and may have no flow. So its state goes as a moved plane's does, and the
new host waits for the old to finish the slot. That pause was not timed.

A packet that is on a member's uplink at the handover lands on the old satellite, and joins a copy of the queue there. At first that was all, and two queues ran side by side:
with a slot a second a 20 Mbit/s uplink carried 20.03, or 20.11 with 6 ms of access delay, or 20.77 with its members' own uplinks full.

| cure | outcome |
|---|---|
| Land it on the new satellite | Its path would have a link that its epoch lacks. Not built |
| Queue it at the new satellite's host, and send it back | The way back has a window of lookahead, for as long as any packet may be on its way. Not built |
| **Charge its bytes to the new satellite's queue 10 ms later** | No host looks further ahead than that, so it is exact on any number. The uplink runs ahead for a moment, and then makes up for it |

Offline, in 6 s of 10 Mbit/s with five handovers, where a frozen sky delivers 6,301 packets (20 ms of access delay) or 6,506 (full uplinks), the copy alone delivered 6,326 and 6,561.
With the charge both are within 10 of the frozen sky.

## The call

`tests/system/test_cells.py` sends 0.8 Mbit/s each way through a cell of 10, beside five neighbours that offer 20. With fair shares it loses nothing, and its median wait is under 6 ms. With FIFO it loses about half, and waits about 50 ms.
