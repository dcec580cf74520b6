# Several links

## The problem

A study of MPTCP, or of a call that falls back on a cellular link, could not be done. An endpoint had one interface and one dish, and every packet went through the sky or stayed within one PoP.

The figures below are from three cores of a busy 32-core guest, with a load average of 30 to 60. None is a figure for keeping time.

## A link is an endpoint

| option | for | against |
|---|---|---|
| An endpoint has a list of links | It is what users write | Nodes, route columns, events, records and notices all go by one number for each endpoint, and a packet's handle has no spare bit |
| **Each link is an `Endpoint`, and they share a namespace** | Every table, event, trace and notice has the link's name with no change | `check` counts links as endpoints, and an event must name one link |

Later links are numbered after all the listed endpoints. So adding one changes no other endpoint's address or draws. Synthetic terminals are numbered after them, so their links' draws do change, as when an endpoint is added.

## Where a ground link goes

| option | why not |
|---|---|
| `delay` is the whole way to any server | From London to Tokyo, 20 ms is faster than light |
| The link ends behind its nearest gateway | That gateway's outage would cut the link that is there for outages, and a bent pipe far away could not reach it |
| A PoP of its own, with fibre to every gateway | A search of the whole sky for each link in each slot |
| **Fibre straight to the peer, or to the gateway that is best for the peer's dish** | Chosen. All ground links share one route column, as if they were at a PoP with fibres of no length, and the real length is added at the edge |

The same fibre joins servers if `fibre.between_servers` is set. It is off by default, since it would change stored answers.

## Exact order at a ground link's queue

A dish's downlink is fed by one satellite, so it waits for one host. Any host may feed a ground link, so it waits for the progress of all.

That is not enough. Gateways may trail satellites (`uplink_trail.hh`) by 2.5 ms, and a server's packets count as being for a gateway. So a host's progress can be 2.5 ms past a packet that it has yet to send.

| option | cost |
|---|---|
| The queue runs 2.5 ms behind | A link of 2 ms is always late |
| No trail in a scenario with ground links | Hosts lose that lookahead, though a link of 20 ms could hide it |
| **The trail is at most half of the shortest ground link, and the queue runs that far behind** | Only a link under 5 ms costs any lookahead |

Packets between servers at one PoP used to wait halfway in a worker, at a gateway that they did not use. Now all packets that stay on the ground go from their sender's edge straight to their receiver's, as soon as their time is known.
The sender's watermark still covers them, so their epoch is kept. That took a test out of every real hop, and a scenario needs no gateway for it.

The engine agreed with the reference model on 44 of 44 random scenarios, with up to five hosts, moves of satellites and live changes. Six of them stay in the tests.
**I had assumed that they covered the trail, and they do not:** with the wait for it taken out, all six still passed. `endpoint_links_test.cc` now holds it.

In loose order a stalled host holds up every ground link's downlink. Not waiting would need a rule for packets that come to a queue too late, as routers have. That is not built.

## Two dishes

Both dishes stand at one place, so a policy that goes by geometry gives them one satellite.

The plain rule, "the second avoids the first", fails once they have different phases. The first may take the second's satellite, which must then move at the same moment, so both are out together. So `avoid` is mutual: whichever chooses leaves out what the other has then.

A dish with its own phase needs a satellite that holds to the end of its own slot. So it chooses from positions at its own slot's ends, in an extra slot, such as an event starts. A test shows for four policies that it then has exactly the satellites that the same phase for the whole scenario gives, and that a neighbour's do not change.

| 20 endpoints under 4,408 satellites, 300 s offline | processor time, one run each |
|---|---|
| The scenario's phase | 2.16 s |
| One phase of their own | 2.26 s |
| 20 different ones | 3.21 s |

## MPTCP

Each address has a rule and a table, and is given to the kernel's path manager through generic netlink. Every endpoint's limits are raised, since by default a peer takes no announced address.

**My first guess was to give every address both `subflow` and `signal`.** Clients then worked. But a listener announced only one address, the first link's of the other family. Over IPv4 it got no second subflow, and over IPv6 it got two on one link.
Now only the second link's IPv4 address is announced. A listener's third and fourth links need `ip mptcp`.

One kernel that we ran on has MPTCP off by default, and lets only root switch it on. An ordinary user's run with links failed to start there. Now MPTCP stays off, and a program that asks for it is refused.
Where a user may not set the path manager up, skein switches MPTCP off, since it would otherwise run on one path without a word. That branch is for kernels before 6.1, and has not been run on one. Debian 12's 6.1 is in the tests.

| download on two hosts, over a dish of 50 Mbit/s and a ground link of 30 | Mbit/s |
|---|---|
| TCP | 48.3 |
| MPTCP, twice | 75.6, 76.3 |

That run was `late`, and its replay was identical.

## Dated traces

At first each link put its own trace in step with the track, and links that then disagreed were refused. But two logs of one drive never begin together, and the refusal's advice, an offset for each, parted them from the track. Without a track they ran 10 s apart in a trial.
Now the reader looks at all the dates first, and every file starts at the latest. Offsets are drawn by the endpoint's number, not the link's. `test_links_in_step.py` holds this.

## What it costs

| | without | with |
|---|---|---|
| Starting 200 endpoints, with one link and with two | 0.80 s | 1.07 s |
| 300,000 real packets offline, from dish to dish and from ground link to ground link | 1.53 s | 1.48 s |
| Halyard, 2 s offline, before and after this change: median and range of five in turns | 6.36 s (6.09 to 6.66) | 6.69 s (5.88 to 6.78) |
| 300,000 real packets between plain endpoints, likewise | 1.59 s (1.27 to 1.69) | 1.34 s (1.24 to 1.67) |

The last three rows are processor time. Halyard's digest is the same. Its runs differ by more than the two versions do, so they cannot show a cost under 3%; the means are 6.42 and 6.40 s. A plain synthetic hop runs no new code.
