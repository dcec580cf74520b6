# Packets too long for an attached interface with an MTU under 1280 were `delivered`

**Found by** a model, in an independent check of the promises.

**How it showed.** With an MTU of 1200, none of 100 packets of 1,258 B arrived, and all were `delivered`.

**Cause.** The LAN follows an attached interface's MTU only down to 1280, or it would lose IPv6. The host did not know the true one.

**Fix.** The cable's LAN end shows a lower MTU as its port's group, and the host refuses longer packets as `eth0_mtu`, as for a device. It also refuses one that the endpoint would cut into fragments that are still too long.

**Test.** `test_what_is_too_long_for_a_wire_with_less_than_ipv6_needs_is_refused`, in `tests/system/test_attach.py`.
