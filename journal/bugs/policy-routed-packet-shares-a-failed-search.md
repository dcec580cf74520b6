# A packet that an endpoint's own rule routes elsewhere can be recorded as dropped

**Found by** a model, as what [its fix for LANs](delivered-to-nobody-on-a-lan.md) left. That fix caused it.

**How it showed.** An `ip rule` sent one port of 10.16.0.77, which nobody had, to a device. After a datagram for another port, one for this port was `no_route`, though it went to the device.

**Cause.** Every packet for an address shares the outcome of the endpoint's search for it. skein asks for the route by the address alone. It also asks for sockets at that very address, and for translated connections, so a wildcard `TPROXY` for some ports should show the same.

**Fix.** None yet, and none was built. The route could be asked for with the packet's source, ports and incoming interface, once for each flow. A rule that goes by a firewall's mark would still be missed.

The fix that caused it stays. Without it, every packet for such an address was `delivered`, with no rule needed.

**Test.** `tests/open_bugs/test_own_routes_on_a_lan.py`.
