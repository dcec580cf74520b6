# Packets for a port that was forwarded to a dead device were `delivered`

**Found by** a model, in a check of real packets at the edge.

**How it showed.** An endpoint forwarded a port to a device that was down. With `nat`, each connection's first packet was `delivered`. Without it, all were. The run was `valid`.

**Cause.** `DeviceGate` asked connection tracking before it handed a packet over, when a new connection has no entry. Without `nat` it did not ask about packets for the endpoint's own address, or for a device that was up.

**Fix.** Every packet for an endpoint with a LAN and a firewall goes by connection tracking. If that has no entry, the packet is handed over and `LanRows` holds it. It asks again within 0.5 ms, and once more after 20 ms. If the kernel has translated the packet, it is judged by its new destination and by the kernel's entry for that neighbour. This replaces the neighbour search's own question about translated flows.

**Cost.** Up to three netlink requests for a connection's first packet, whose row comes up to 20 ms later.

**Tests.** `test_the_first_packet_for_a_forwarded_port_is_judged_by_its_device` and the next, in `tests/system/test_devices.py`.
