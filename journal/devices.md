# Devices, and attaching real ones

## The problem

A home has several machines behind one dish, mostly behind NAT, and ICE behaves differently there. A container or a real phone could not join a run at all. And a sender on a server could not hear of its receiver's handovers, so a study of notices might show no effect only because nothing had read them.

The figures are from three cores of a busy 32-core guest, one run each.

## The LAN

Devices are namespaces on a bridge in their endpoint's namespace, and the kernel routes for them. The emulator knows only that a /24 belongs to that endpoint. So the model, the records and the replay did not change.
Making each device an endpoint in a cell would have put a hop in the model that has no meaning, and would have had no NAT and no multicast.

200 endpoints start in 0.80 s, and in 1.75 s with two devices and NAT each.

**A stray packet.** With a LAN and two links, the second link sent one multicast listener report into the run. It was made after forwarding had been switched on, so it joined the group of all routers. Forwarding is now off again for new interfaces.

## NAT

The rules go to nftables through netlink. Running `nft` would need that package on every host, for two fixed rules.

Masquerading alone is known to defeat hole punching: a peer's packet that comes first is remembered as one for the router, and the device's own then gets another port. So a second rule drops unasked UDP for ephemeral ports before it is remembered. The test punches a hole between two NATs, with one side starting first.
IPv6 is translated too, or ICE would go round the NAT.

## Calling a fleet

A model that tested the feature had every namespace of one scenario ask every name over UDP. No device got an answer from a fleet. Masquerading gave the call the link's first address, so the server answered from its own, and the NAT knew no such flow.
Each dish now has a rule that gives such a call its second address. Without `nat` a device keeps its own, and the server must answer from the address that was called: translating there would need nftables where the scenario asked for none.

## `skein attach`

| option | why not |
|---|---|
| A veth from the container to the endpoint | It needs rights over both namespaces. An ordinary user has none across two user namespaces, and the endpoint may be on another machine |
| Moving the interface into the endpoint | The same, and a crash may destroy a virtual one |
| **A tap at each end, with frames passed through `skein exec`** | Chosen. It needs no new message, port or privilege |

Frames keep virtio's header, so joined segments and missing checksums pass unchanged.

| from an attached namespace to its endpoint | |
|---|---|
| Round trip, of 100 pings | 0.51 ms least, 0.91 mean, 1.99 most |
| TCP, in and out | 593 and 755 Mbit/s |
| A download through a link of 50 Mbit/s | 45.7 Mbit/s, against 46.2 for a device |

That time is outside the model, as a home's Wi-Fi would be. It has been run with namespaces, veths and taps, and not with a real card, a virtual machine, or a host on another machine.

## Notices for a server

Every host works out every endpoint's links, and notices' draws depend only on the seed. So the server's host runs the same forecast, and nothing passes between hosts. Sending them from the terminal's host would have added the network's delay, and a way to be late.
The scenario names them in `notices_of`, so that no host forecasts endpoints that nobody asks about.

A warning for every unread notice would be in nearly every result. So the summary always lists those that were read, and warns only where the scenario shows that they were meant to be.
