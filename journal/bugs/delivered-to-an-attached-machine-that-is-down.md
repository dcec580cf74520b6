# Packets for an attached machine that was down were `delivered`

**Found by** a model, as what [the fix for devices](delivered-to-a-device-that-is-down.md) left.

**How it showed.** A container took `skein0` down. A server's datagram for it was `delivered`.

**Cause.** The row is written when the endpoint's kernel takes the packet. Only the cable's outer end, which may be on another machine, knew the interface's state.

**Fix.** The outer end reports each change down the cable, and the LAN's end shows it as `IFF_NOARP` on its port. The host hears of that as of any change to an interface, and refuses packets for that place's addresses as it does a device's, under `nat` too.
We weighed taking the port itself down. But the bridge would then lose its carrier, and frames that are on their way at a change would be lost with no row.

**Cost.** One or two more sockets for an endpoint that gets a cable.

**What is left.** A packet that is released while the news crosses the cable is judged by the old state. Of a wire's carrier, the news can be 50 ms later still. [A later fix](delivered-to-nobody-on-a-lan.md) covers other addresses than those that the command prints.

**Tests.** `test_what_an_attached_interface_is_down_for_is_not_delivered` and the next, in `tests/system/test_attach.py`.
