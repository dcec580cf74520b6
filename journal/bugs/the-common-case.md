# An unusual path or frame took the common case's rule

The code assumed an IP packet that goes from a terminal, over the sky and through a gateway. Packets that end at a gateway, stay within [a PoP](../points-of-presence.md) or have a trace at one end broke that, as did very slow links and frames of other kinds.

Today servers at one PoP are one hop apart, a default queue holds at least one packet, and a frame that is not sound IP is [`no_route`](../../docs/applications.md#what-a-program-sees).

## A gateway did not count the packets that came down to it

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** A gateway that carried 11,342 packets of an upload had 15 in both pages and in `nodes.csv`.

**Cause.** A router counts a packet as it sends it on. One for the gateway itself, or for a server behind it, leaves the engine a link early and never passes the gateway. This held for synthetic packets too.

**Fix.** Such a packet is counted for the gateway when it is booked on its last link.

**Cost.** Two additions for each packet that ends at a gateway. Gateways' figures in `nodes.csv` are higher than before; saved results keep theirs.
[Measured with the other fixes](../logs/cost-of-fixes.md), Halyard offline on one host is no slower, within the runs' spread.

**Test.** `test_a_gateway_counts_what_comes_down_to_it`.

## An event's `delay` did nothing if the peer had a traced delay

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** One endpoint followed a trace of 80 ms, and an event added 30 ms to the other. Packets still took 80 ms.

**Cause.** Only a traced end added its event's delay to the time that the last link makes up. So the trace swallowed the other end's. `skein path` had the same
mistake.

**Fix.** Both ends add their events' delays, and each sender's packets keep their order when one ends. The untraced end's `access_delay` and its draws are still
part of what the trace replaces.

**Test.** `test_an_events_delay_at_either_end_adds_to_a_traces` in `tests/system/test_events_side_by_side.py`.

## Servers at one PoP were reached through a gateway that was down

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** `hops.csv` had packets pass a gateway during its `down`.

**Cause.** Their packets went through the engine at the nearest gateway, though they needed none.

**Fix.** They are [one hop apart](../points-of-presence.md#two-things-that-a-gateways-one-port-got-wrong).

**Test.** `test_no_router_answers_between_servers_at_one_pop` in `tests/system/test_pops.py`.

**Cost.** A packet that is too big for the other server got no ICMP answer, until [that was fixed](#path-mtu-discovery-failed-between-servers-at-one-pop).

## A second fibre made a PoP's route longer

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Of two PoPs at one place, the one with more fibres had the greater delay.

**Cause.** A gateway's one port was chosen as if every packet there had to pay for being relayed.

**Fix.** The port is [that of a packet which stands at the gateway](../points-of-presence.md#two-things-that-a-gateways-one-port-got-wrong).

**Test.** `GroundRoutes.BetweenTwoPopsAreTheShortestThroughAnyTwoGateways`.

## Path MTU discovery failed between servers at one PoP

**Found by** an independent check run by a model (its `audit` part).

**How it showed.** The receiver had an `mtu` of 1,280. `ping -M want -s 1400` lost 4 of 4 packets and never learned it. Behind one gateway, the first got "Frag needed" and the rest arrived.

**Cause.** [An earlier fix](#servers-at-one-pop-were-reached-through-a-gateway-that-was-down) took the gateway out of the way between such servers, and left no router to answer.

**Fix.** A packet that is too big goes to the nearest gateway that its sender has left, which drops it and answers, as for any other destination.

That first left a PoP with every gateway down without an answer. The sender's edge now makes that one. It bears the receiver's address, since a kernel takes no packet from its own, and its row goes from the sender to itself.

**Not taken.** An answer in a gateway's name would have `hops.csv` name one that is down. One that the receiver sends would enter on another host, behind that host's watermark.

**Cost.** The answer takes the fibre's delay both ways.

**Test.** `test_path_mtu_discovery_works_between_servers_at_one_pop` and `test_path_mtu_discovery_works_at_a_pop_that_has_no_gateway_left` in `tests/system/test_pops.py`.

## Hand-made frames are mishandled

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A packet that any router would drop was delivered.

**Cause.** The header's checksum is written anew as the TTL falls, and never checked. The capture takes each frame as it came.

**Fix.** An IPv4 header with a wrong checksum is `no_route`, like any other that a router cannot read. So is a frame whose Ethernet type is not IP, whatever it holds, and that is not captured.
The pcap gives a packet that was cut short the length in its header.

**Test.** `test_only_sound_ip_packets_are_carried_and_only_ip_is_captured` in `tests/system/test_endpoint_oddities.py`.

**Cost.** One sum over the header of each IPv4 packet as it enters.

## A slow link's default queue held less than a packet

**Found by** a check run by a model.

**How it showed.** On an idle link of 128 kbit/s, no ping of two fragments was answered.

**Cause.** The default of 50 ms is 800 B at that rate, and a queue counts the packet that is being sent. Under 240 kbit/s nothing could wait behind a full packet. Shared links, at 20 ms, had the same under 600 kbit/s, and so had any link in a fade.

**Fix.** From format 6 the defaults are `"50 ms or 1 packet"` and `"20 ms or 1 packet"`. The least size is applied where a limiter is made from a rate, so it follows fades, elevation and traces. A packet is the largest that can reach that queue.

**Not taken.** A least size for every queue that is given as a time needs no new syntax. But `"100 ms"` at 64 kbit/s would become 187 ms in silence, which is wrong for a study of small packets.
A least size only when the key is left out would be lost in a result, which writes every default out.

**Cost.** The new text changed the name of every sweep's run, so that a resumed sweep would have done them all again. A name now leaves the least size out where no link is slow enough to reach it.

**Tests.** `usual_queues_test.cc`, and `test_a_packet_can_wait_behind_another_in_a_slow_links_default_queue` in `tests/system/test_time_as_written.py`.

## An application's own interface made its host write out of bounds

**Found by** an independent check run by a model (its `review` part).

**How it showed.** An application made a veth with its far end in `netns 1`, which in the sandbox is the hub. The first frame on it killed the host.

**Cause.** The packet ring hears every interface of the hub, and took an interface's number, less 1000, for an endpoint's index. Nothing checked the range.

**Fix.** The socket's filter in the kernel keeps only Ethernet interfaces whose number is an endpoint's. Other frames never reach the ring.

**Test.** `test_unruly_applications.py` puts an interface below, just past and far past the endpoints' numbers.

**Cost.** [Measured with the other fixes](../logs/cost-of-fixes.md), one fast TCP flow is no slower, within the runs' spread.

## A frame with a VLAN tag gets two rows

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** One of the rows blamed the emulator.

**Cause.** The kernel counts such a frame as dropped although the ring took it, and that count is read as frames that the ring missed.

**Fix.** A frame that the hub really refused is also counted as dropped by the sender's `eth0`, and a tagged one is not. So where the hub has counted any, the lesser of the two counts is taken.

**Test.** `test_a_frame_with_a_vlan_tag_has_one_row` in `tests/system/test_endpoint_oddities.py`.

**Failed tries.** The first plan was to subtract the tagged frames that the ring saw. But the kernel counts only those that no protocol wants, which depends on the modules that are loaded.
