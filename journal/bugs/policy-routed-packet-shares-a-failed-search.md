# A packet that an endpoint's own rule routes elsewhere was recorded as dropped

**Found by** a model, as what [its fix for LANs](delivered-to-nobody-on-a-lan.md) left. That fix caused it.

**How it showed.** An `ip rule` sent one port of 10.16.0.77, which nobody had, to a device. After a datagram for another port, one for this port was `no_route`, though it went to the device.

**Cause.** Every packet for an address shared the outcome of the endpoint's search for it. skein asked for the route by the address alone, and did not look at the interface that it led to. A packet that a rule led past a device that was down was even refused.

**Fix.** The gate asks for each flow's route, with its source, protocol, ports, DSCP and incoming link. What it knows of neighbours is kept by next hop. An answer holds for a second, or until there is news, which now includes routes and rules.

No question tells what mark a firewall will give a packet, as for `TPROXY`. So before a loss the gate asks again with each mark that a rule names. If one leads another way, the packet is handed over and is `delivered`, like any other that the endpoint deals with itself.
An unmarked packet for the same address is then `delivered` too, though nobody on the LAN may get it.

| weighed, and not built | |
|---|---|
| Taking the kernel's "host unreachable" as each packet's verdict | It sends none for later fragments or ICMP errors, and a firewall may stop it |
| An nftables rule that notes each flow's next hop | Every packet would pay, and `nft flush ruleset` would remove it |

**Cost.** One netlink request for each flow and second, where it was one for each address. While every member is up, packets for devices still cost none, so one that a rule sends from a device's address to nobody is `delivered`.

A server sent 40,000 packets a second in 2,000 flows, half for a device that was down, on three cores of a busy machine. The figures are noisy: with two flows, one run had 0.36% late before, and one 0.00% after.

| | releases over 1 ms late, in each run |
|---|---|
| Before, in eight runs | 0 to 0.05% |
| Rules listed, and the route asked for again, for each flow's loss | 0.15%, 0% |
| Rules listed once a millisecond, while lint ran | 0.40%, 0.98%, 0.94% |
| **Both kept until there is news** | 0.12%, 0.35%, 0.01% |

So it seems to cost some lateness there, whose cause we have not found. Asking about every flow afresh each second is the first suspect.

**Since then** the gate also [judges the cases that this left](../what-the-second-look-left.md#packets-that-a-lans-routes-lead-to-nobody).

**Test.** Those of rules and marks in `tests/system/test_own_routes.py`.
