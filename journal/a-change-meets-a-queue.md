# A change meets a queue

**Problem.** Live events [waited](changes-as-events.md) for the packets whose times were fixed. A controller's orders and the loss of a host did not, and each kind of queue had its own copy of what a link's end does.
So links carried twice their rate, queues that should have been lost were sent, and [hosts aborted](bugs/host-loss-crashes-survivors-long-uplink.md).

**The rule.** `model/link/link_end.hh` says what becomes of a queue when its link ends, and is the only reader of `in_flight`. Any change becomes known first, and holds later. Packets that can be timed again are, and the change waits for the rest.
Where it cannot wait, they keep their times, and the link that follows theirs is busy until they have left.

## A controller's orders

| option | |
|---|---|
| Only let the new link wait for the old one's packets | Built first. It ended the aborts. But an outage then spares up to 400 ms of queue, and no notice comes ahead |
| Put every order off, as a live event is | An answer's links would hold after the next hops that name them. Not built |
| Make orders known at a fixed time before they hold | A controller would lose that much of its `lag` in real time, and answers that were in time would be late. Not built |
| **Make them known as early as they are needed, or as soon after as they have come, and record when** | Built. Each answer has two more times, in part format 7 |

Only a row for a synthetic terminal is ever put off, and only if a handover can alter that terminal's queue. Holding those packets until each possible order was considered. But a long queue is let go 150 ms ahead at the least, and a `lag` may be 100 ms.
A link between satellites needs no new times, only a fate, so [its packets are held](bugs/controller-ended-link-keeps-queue-under-drop.md).

## What cannot be foreseen

After the loss of a host, a synthetic terminal still sends up to 400 ms of queue that a foreseen handover would have lost. So may one under the policy `ground`, if an order for a link moves it with less warning than that. No link passes its rate.

A rerun of such a result loses no host, so it [cuts the lost satellites' queues itself](bugs/rerun-keeps-a-lost-hosts-queues.md).

## Checking it

`test_changes_meet_queues.py` crosses tables, controllers, live events and lost hosts with links between satellites, antennas, endpoints and synthetic terminals. Seeds draw the queue, the discipline, the outages, `in_flight` and the hosts.
It checks each link's rate and order, and compares each answer with that of the change planned ahead.
