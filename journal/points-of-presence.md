# Points of presence

**The problem.** A server sat behind one gateway, and a terminal chose its satellite without a thought for the ground. With 8 antennas
on `starlink-gen1`, Berlin's path to Aerzen, 290 km away, was relayed by another gateway in 66 of 120 slots, and took a median 13.4 ms.
The `starlink` preset hid this with 24 antennas.

## What a PoP is in the model

| option | why not |
|---|---|
| A router, with fibres as links | A gateway's uplink is run by the worker of the satellite that it reaches. A link between two ground routers has no such owner, so watermarks, entry points and moves would all need a new case |
| A gateway whose antennas are those of all its gateways | Its packets would not share the real antennas' buckets, and paths would not name the gateway |
| **No node: a column of the route table, and a longer ground link** | Chosen |

The first two were reasoned about, not built. A fibre has no bucket, so it can be a part of the server's ground link, which the edge already books.

- **Down.** One Dijkstra search from all of a PoP's gateways, each starting at its fibre's delay, fills a column whose `kHere` is at several gateways.
  The engine changed in one test: a gateway relays if its port is not `kHere`, where it used to compare columns. Synthetic packets' loop is untouched.
- **Up.** Links are as long both ways, so the gateway at which the search's tree ends for the destination's satellite is also the best to send from.
  The slot keeps that, because the edge reads no route table.
- Only PoPs with a server are searched. A `link` event can cut one server's fibre, so servers share a column when their working fibres are the same.

The cost of having no node: traceroute shows the gateway and then the server, and PoPs are not joined to each other. Two servers at one PoP would have
paid for the fibre to a gateway and back, so it is left out for them. That is why the edge's lookahead counts only `ground_delay`.

## The policy `ground`

It takes the satellite with the least range plus distance to the ground, from one search that starts at every PoP's fibres. A search for each terminal's own PoP
would cost 50 a slot with the preset; the nearest by path is nearly always that one. One way, without `access_delay`, over 120 slots, from `skein path`:

| from, to | sky, antennas | `highest`: median, worst | `ground` | slots with one satellite |
|---|---|---|---|---|
| 300 km west of Warsaw, its PoP | Gen1, 8 | 14.8, 18.2 ms | 5.7, 5.9 ms | 20, then 120 |
| | Gen1, 24 | 5.9, 6.2 | 5.7, 5.8 | 120, 120 |
| | Gen2, 8 | 6.7, 7.9 | 5.5, 5.6 | 30, 120 |
| 300 km north of Denver, its PoP | Gen1, 24 | 4.4, 5.1 | 4.3, 5.4 | 120, 120 |
| Berlin, the gateway at Aerzen | Gen1, 8 | 13.4, 21.4 | 5.7, 14.1 | 23, 61 |
| | Gen1, 24 | 4.1, 4.5 | 4.5, 5.1 | 120, 120 |
| | Gen2, 8 | 4.0, 5.1 | 6.1, 10.7 | 73, 11 |

The last rows had the preset's PoPs, so Berlin chose for Warsaw and not for Aerzen. The policy helps a path to a terminal's own PoP, and can hurt another.
So the preset keeps its 24 antennas. Terminals choose only at regular slots, or a gateway's failure would hand over every terminal near it, with an outage.

## A wrong guess

The plain model looked up the route again when a packet landed at its gateway. The engine hands it to the edge as it is booked on the link down. They differed
in 2 of 42 seeds, when a fibre was cut in between. The engine's rule was kept, since it gives the edge a link's lookahead and is what a server behind one gateway has: the packet is lost.

## Two things that a gateway's one port got wrong

**A packet that starts at a gateway is not relayed by it.** The search gave each gateway one port, chosen as if every packet there had to pay `gateway.delay` to go up.
So a server behind a gateway took that gateway's fibre to a PoP even where the sky was shorter, by anything up to the relay's cost, and always with `relay = false`.
It showed when two PoPs at one place were compared: the one with a second fibre had the longer route. The unit test had walked only from satellites.

A second column for packets that start was considered and not built: every place that finds a packet's owner would have had to know which kind it was.
Instead the port is now the one for a packet that stands at the gateway, having started there or already paid. Whether a packet that lands is relayed is read from `last_gateway`, as it is booked on the link down.
No route can loop, since the distance still falls at each step. Distances from satellites are as they were, so the policy `ground` and the digests are too.

**Servers at one PoP named a gateway.** Their packets passed through the engine at the nearest one, with no fibre. `hops.csv` then had two delays for one link in one epoch, and a gateway that was down
forwarded packets and answered expired TTLs. They now make one hop. The engine still holds them halfway, because its watermarks are what keeps an epoch alive for the receiver's host, but it counts nothing. [Later](several-links.md) they left the engine altogether.
The price is that a packet too big for the receiver gets no ICMP answer, as on any LAN. An answer from the receiver was rejected: a replay could not tell it from an application's packet.

## A PoP with no gateway near it

The presets' two lists are independent, and Johannesburg's PoP is 4,489 km from the nearest listed gateway. A terminal beside it crossed a continent and came back by fibre, with no word said.
Inventing gateways would make the preset a fiction, and refusing would break stored scenarios. So the fibre stays, and a server at such a PoP gets a warning with the distance and the delay. PoPs with no server get none, or the preset would always warn.
