# A translated packet that leaves no trace is `delivered`, though it is lost

**Found by** a model, in a check of the fix for [forwarded ports](forwarded-port-to-a-dead-device-is-delivered.md).

**How it showed.** An endpoint's rule sent packets for its own address to a device that was down, by stateless NAT or by `dnat` in a `ct zone`. All were `delivered`. By reading, so is a connection's first packet for a forwarded port while `lan` itself is down.

**Cause.** A row follows connection tracking, in zone 0. Stateless NAT leaves no entry, and the kernel keeps none for a packet that has no route.

**Fix.** None yet for that direction. Packets that such rules lead past a device that is down [are now right](firewall-holds-packets-for-a-down-device.md), since the endpoint never asks for that device. The reverse would have to guess which packet made it ask. A rule of skein's own that logs each packet after routing would be exact, but needs more modules, and `nft flush ruleset` removes it.

**Test.** `tests/open_bugs/test_edge.py`.
