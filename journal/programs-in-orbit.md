# Programs on satellites

## The problem

Studies of caches, computing and Earth observation in orbit need a program on each satellite. An endpoint could only stand on the ground.

## An endpoint on board

| option | for | against |
|---|---|---|
| A terminal that is held on one satellite | It would have a queue of its own | Handovers, outages, elevation and notices would each need an exception |
| **A server whose router is a satellite** | A server's link has no queue and no handovers already. The engine did not change by a line | `gateway_of_server` may give a satellite |

The first comparison with the plain model failed on every seed that it ran. The model was wrong: it sent a packet on to a server as it reached the last router, since a gateway has no bucket to wait in.
After that, 44 seeds agreed packet for packet, on one to five hosts, with random moves and live changes. Four stay in the tests.

## The lookahead

Workers run a window only once the edge has read past it, less the shortest link from an endpoint. On board that is 0.13 ms, or one window, where a dish gives about 2 ms.
We expected to need a default delay of a millisecond or two on board, which would have been a third of a terminal's round trip to its satellite, or more.

Two things made that needless. The edge's watermark follows the clock, so a short link puts workers a little behind it and does not slow them. And only the hosts of an edge's own satellites wait for it, so an endpoint is put on its satellite's host.

288 programs on board, beside 5 million synthetic packets a second, for 10 s on 20 of a quiet EPYC guest's 32 cores. Real packets' error at the 99th percentile, in ms, in two runs each:

| | `board_delay` of 0 | of 2 ms |
|---|---|---|
| One host | 0.08, 0.08 | 0.03, 0.04 |
| Four hosts, each program with its satellite | 0.14, 0.15 | 0.08, 0.08 |
| Four hosts, all programs on the first | 0.42, 0.46 | 0.08, 0.08 |

All twelve runs were `valid`, with no real packet late. The last row is what a move or a takeover leaves. Between machines its error would grow by the network's trip; that was not measured.
In one run on three hosts, planes moved twice under 48 pings on board, and the replay gave all 6,971 packets and the digest.

## One name for the serving satellite

| option | outcome |
|---|---|
| Rewrite `/etc/hosts` at each handover | Not built. Most programs look a name up once, so `ping` would stay with a satellite that has set |
| One address, which every member has | Not built alone. It would do for TCP and ICMP. A UDP server that is bound to no address answers from its own, and a connected client drops that |
| Translate addresses at the edge | Not built. It needs every checksum, fragments, and the packets that ICMP quotes |
| **That one address, and a second address for each caller** | A route to the fleet has the caller's second address for its source, and the route back has the fleet's. The kernel does the rest, and no byte is changed |

The destination is chosen where the packet enters, from the slot of its `sent_ns`, and its record names that endpoint. So frames, records and replays know nothing of fleets.
We missed that a router's ICMP answer also enters, by another way: one for a fleet's address stopped the host. It now goes to the member that sent the packet.

## Traffic from satellites

A flow has one destination, but a satellite's nearest gateway changes in every few slots.

| option | outcome |
|---|---|
| A node that stands for any gateway | Not built. Every use of a destination as a terminal's index would need a test, some of them in the hop |
| A flow for each satellite and gateway, of which one is on | Not built. 475,000 flows for a shell, each of which must be drawn |
| **One flow, with a number for each gateway** | A birth takes the number of its slot's gateway. Other hosts find the destination from the number, as they do for users at a PoP |

Mixed `sizes` are drawn by that number, so two skies offer such a flow the same times and not the same sizes.

## A whole shell

`bench/whole_shell.py` runs a shell script on each of 1,584 satellites, which calls a server once a second. Its programs begin between 1 and 5 s. Every run on the quiet guest:

| cores | run | start-up, s | real packets late | verdict |
|---|---|---|---|---|
| 32 | 20 s | 5.3 | 8 of 56,010 | `valid` |
| 32 | 20 s, with 10 million synthetic packets a second | 5.3 | 1 of 56,052 | `valid` |
| 32 | 60 s, in which its processors waited 41 s for the hypervisor | 6.1 | 3,638 of 182,735 | `late` |
| 8 | 20 s, twice | 4.7, 4.8 | 5, 0 | `valid` |
| 4 | 20 s, three times | 6.2, 6.6, 6.2 | 4, 0, 0 | `late`. In the two whose reasons were kept, only for programs that began up to 0.8 s late |

- Begun at one instant on four busy cores, the last was 1.8 s late. So `start` may now be a range.
- Links on board get no rows in `links.csv`. They never vary, and would have been 15,840 rows a second, written from the edge's turn.
- `skein check` foresaw 163 MB. The host took 220 MB, the other processes 0.6 GB, and the kernel 1.3 GB; with 288 endpoints the kernel took 0.2 GB. It now counts 0.8 MB for each endpoint.
