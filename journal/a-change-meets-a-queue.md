# A change meets a queue

**Problem.** Live events [waited](changes-as-events.md) for the packets whose times were fixed. A controller's orders and the loss of a host did not, and each kind of queue had its own copy of what a link's end does.
So links carried twice their rate, queues that should have been lost were sent, and [hosts aborted](bugs/host-loss-crashes-survivors-long-uplink.md).

**The rule.** `model/link/link_end.hh` says what becomes of a queue when its link ends, and is the only reader of `in_flight`. Any change becomes known first, and holds later. Packets that can be timed again are, and the change waits for the rest.
Where it cannot wait, a queue between routers is cut by `SuddenEnds`. Other packets keep their times, and the link that follows theirs is busy until they have left.

## A controller's orders

| option | |
|---|---|
| Only let the new link wait for the old one's packets | Built first. It ended the aborts. But an outage then spares up to 400 ms of queue, and no notice comes ahead |
| Put every order off, as a live event is | An answer's links would hold after the next hops that name them. Not built |
| Make orders known at a fixed time before they hold | A controller would lose that much of its `lag` in real time, and answers that were in time would be late. Not built |
| **Make them known as early as they are needed, or as soon after as they have come, and record when** | Built. Each answer has two more times, in part format 7 |

Only a row for a synthetic terminal is ever put off, and only if a handover can alter that terminal's queue. Holding those packets until each possible order was considered. But a long queue is let go 150 ms ahead at the least, and a `lag` may be 100 ms.
A link between satellites needs no new times, only a fate, so [its packets are held](bugs/controller-ended-link-keeps-queue-under-drop.md).

## The loss of a host

| option | |
|---|---|
| Send each packet's time of leaving with it, for its holder to drop it | It changes every frame and both kinds of release. Not built |
| Put the `down` off until the queues have emptied | The sky would lack those satellites for up to 60 s. Not built |
| Hold every hop that leaves in an epoch that is not settled | A fifth of a full default queue's hops would no longer be plain. Not built |
| **Hold those, but leave plain the hops that only their own host's death can cut** | Built. Those are the links with a wait of at most 50 ms that lead to no other host's satellite |

A longer queue is held wherever it leads, since its satellite may move to a host that then dies. One host, or `on_host_loss = "stop"`, holds nothing.

Offline on two hosts of one worker, in seconds of the processor, on a busy machine. The digests were the same.

| | before | after |
|---|---|---|
| Halyard, 1 s | 6.84, 7.21 | 6.40, 7.05 |
| 5.6 million packets for one antenna, at 1.5 times its rate | 1.10, 1.24 | 1.17, 1.24 |
| The same with a `queue` of 200 ms | 1.32, 1.24 | 2.86, 3.01 |

So on several hosts, a packet that meets a long and full queue between routers costs 0.3 µs more.

## What cannot be foreseen

After the loss of a host, a synthetic terminal whose satellite is still up [sends up to 400 ms of queue](bugs/terminal-keeps-sending-after-a-loss.md) that a foreseen handover would have lost. So may one under the policy `ground`, if an order for a link moves it with less warning than that. No link passes its rate.

A rerun of such a result loses no host, so it [cuts the lost satellites' queues itself](bugs/rerun-keeps-a-lost-hosts-queues.md).

## Checking it

`test_changes_meet_queues.py` crosses tables, controllers, live events and lost hosts with links between satellites, antennas, endpoints and synthetic terminals. Seeds draw the queue, the discipline, the outages, `in_flight` and the hosts.
It checks each link's rate and order, and compares each answer with that of the change planned ahead.
