# Some packets that nobody on a LAN received were `delivered`

**Found by** a model, in an independent check of the fixes for [attached machines that are down](delivered-to-an-attached-machine-that-is-down.md), [address takeover](address-of-a-down-device-cannot-be-taken-over.md) and [new hardware addresses](lan-keeps-an-old-hardware-address.md).

**How it showed.** In each case below, a server's datagrams reached no member of the LAN, and their rows said `delivered`.

**Cause.** The row was written when the endpoint's kernel took the packet. `DeviceGate` predicted what the LAN would do with it, and nothing corrected a wrong prediction.

| case | why it was missed |
|---|---|
| An address behind a tap that is down, other than those that `skein attach` prints | The gate found the cable by the address's number |
| With several cables, a machine that is down and has never answered | It may have moved to another cable, so the endpoint was left to look for it |
| A device takes an address from one that stays up, and then goes down | The gate looked for a successor only while the first owner refused the packet |
| A device has the IPv6 address of one that is down, but only on `lo` | The gate took it for the successor, but it answers no neighbour solicitation |
| An address that nobody has, or whose machine has been detached; a device whose port is down | The gate did not look |
| A device gives up its address and stays up, or the endpoint has a route by a next hop that nobody has | A later check found these. The host now hears of changes of address too, and follows the endpoint's route |
| A device changes its hardware address 3,000 times in one batch | The kernel's notices overflowed, and catching up did not empty the neighbours' entries |

**Fix.** The gate now starts from the endpoint's own entry for the neighbour, and the bridge's port for that. If they lead to a member that is up, that member decides. Otherwise the packet is handed over, and its row waits for the endpoint's ARP or neighbour discovery (`dataplane/edge/neighbour_search.cc`). With an answer it is `delivered`, at the time of the hand-over. With none it is `eth0_down` if a member that may have the address is down, or else `no_route`.
A packet is still refused at once if the first owner of its address is down, and no other member can have it.

Catching up now empties every learned entry. It also comes later. The kernel reports an overflow before the notices that it kept, and reports no further loss until those have been read, so the old code caught up first and then believed stale news. A cable empties every entry too when its outer address changes, since it sees only the last of many changes.

**What failed.** At first a device that came up late in a round put the gate back on its short path. The round failed unseen, the next packet's question was answered at once, and 300 discarded packets took that answer for theirs. A stream under random downs and ups, compared with what sockets got, showed it. The gate now stays on the long path while a search is open, and tells rounds apart by the kernel's count of questions.

An independent check found two more faults of the first form. Packets for [a port that the endpoint forwards](forwarded-port-received-but-no-route.md) shared the fate of a search that another packet had caused, so connection tracking is now asked about each flow, on every LAN. A policy route or a wildcard proxy for only some ports of an address that nobody has was [followed only later](policy-routed-packet-shares-a-failed-search.md). And each packet cost up to four questions while a member was down, which put 40,000 a second 2 s late. The gate now remembers what it has learned of each address, until there is news or for a second.

| weighed, and not built | |
|---|---|
| Refusing whatever has not answered yet | That also refuses a machine that has moved and only listens |
| Holding the packet until there is an answer | The row would be true by construction. But the wait would count as lateness, senders would get no "host unreachable", and a program's own redirection would break |
| Asking about every packet for a device | Each would cost three netlink requests, on a LAN where nothing is wrong |

**Cost.** Such a row comes up to 3 s after its packet. An attached machine's address costs four netlink requests a second, and a packet that waits for a search costs one. Every LAN has a socket for connection tracking, whose module the kernel loads. Under `nat`, [each connection costs one a millisecond](nat-and-queue-hid-a-wrong-answer.md). Every LAN now has 16 MiB for packets that await a neighbour, as those with cables had. Past that skein refuses them, since the kernel would discard older ones in silence.

**What `delivered` does not say.** A member's own kernel can drop a packet. So can the endpoint's: about one stream in ten lost one packet as a round failed. From our memory of its source, the kernel empties the old round's queue only after it has sent the errors, and so takes a new packet with it. A machine that falls silent behind a cable that stays up is missed until the endpoint asks for it again, as on any Ethernet.

**Tests.** In `tests/system/test_devices.py`, `test_an_address_whose_heir_cannot_be_reached_is_refused` and those after it. In `test_attach.py`, `test_a_leased_address_behind_a_tap_that_is_down_is_refused` and the two after it.
