# skein dropped packets that a rule would have led past a device that was down

**Found by** a model, in a check of real packets at the edge.

**How it showed.** An endpoint's `dnat` and `redirect` rules sent one device's connections to a spare and to a proxy. While that device was down, every SYN was `eth0_down`, and the run was `valid`.

**Cause.** `DeviceGate` refused a packet unless connection tracking showed that it went elsewhere. A connection's first packet has no entry, and got none, since it was never handed over.

**Fix.** If the endpoint has a firewall, a SYN or a packet of no tracked connection is always handed over. Its row is written [afterwards](forwarded-port-to-a-dead-device-is-delivered.md). If the endpoint then asks for a device that is down, the packet is [discarded](firewall-holds-packets-for-a-down-device.md), and is `eth0_down`.

skein takes an endpoint to have a firewall once its nftables have changed, or it tracks a connection. The second covers `iptables-legacy` from its first tracked packet on.

**Weighed.** Handing over every packet, with or without a firewall. A flood to a device that is down would then wait for up to 3 s, and come all at once as the device returned.

**Cost.** An endpoint with a LAN and no firewall costs two netlink requests a millisecond, while it receives packets.

**Test.** `test_what_a_rule_leads_past_a_device_that_is_down_arrives` in `tests/system/test_devices.py`.
