# Packets that a device received through a forwarded port were `no_link`

**Found by** a model, in an independent check of [the fix for packets that nobody on a LAN receives](delivered-to-nobody-on-a-lan.md), which had caused it.

**How it showed.** An endpoint forwarded one port of an address that nobody has to a device. After one ping to that address, 100 datagrams that the device received had rows with `no_route`.

**Cause.** Every packet for the address shared the outcome of the search that the ping had caused.

**Fix.** Connection tracking is asked whether each flow was translated. [Policy routes came later](policy-routed-packet-shares-a-failed-search.md).

**Test.** `test_a_forwarded_port_is_delivered_while_the_endpoint_asks_for_its_address`.
