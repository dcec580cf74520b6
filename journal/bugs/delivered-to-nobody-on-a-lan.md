# Some packets that nobody on a LAN receives are `delivered`

**Found by** a model, in an independent check of the fixes for [attached machines that are down](delivered-to-an-attached-machine-that-is-down.md), [address takeover](address-of-a-down-device-cannot-be-taken-over.md) and [new hardware addresses](lan-keeps-an-old-hardware-address.md).

**How it showed.** In each case below, a server's datagrams reached no member of the LAN, and their rows said `delivered`.

**Cause.** The row is written when the endpoint's kernel takes the packet. `DeviceGate` predicts what the LAN will do with it, and nothing corrects a wrong prediction.

| case | why it is missed |
|---|---|
| An address behind a tap that is down, other than those that `skein attach` prints, such as one from DHCP | The gate finds the cable by the address's number |
| With several cables, a machine that is down and has never answered | It may have moved to another cable, so the endpoint is left to look for it. The fix for takeover brought this case in |
| A device takes an address from one that stays up, and then goes down | The gate looks for a successor only while the first owner refuses the packet |
| A device has the IPv6 address of one that is down, but only on `lo` | The gate takes it for the successor, but it answers no neighbour solicitation for that address |
| A device changes its hardware address 3,000 times in one batch | Probably the kernel's notices overflow, and catching up does not empty the neighbours' entries. That is from reading the code |

**Fix.** None yet, and none was built. Refusing the second case, as skein did at first, also refused a machine that had moved and only listened.

**Tests.** `tests/open_bugs/test_delivered_to_nobody.py` has the first four cases, which are expected to fail. The last has no test.
