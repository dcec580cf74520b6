# Packets for an attached machine that is down are `delivered`

**Found by** a model, as what [the fix for devices](delivered-to-a-device-that-is-down.md) left.

**How it showed.** A container took `skein0` down. A server's datagram for it was `delivered`.

**Cause.** The row is written when the endpoint's kernel takes the packet. Only the cable's outer end, which may be on another machine, knows the interface's state.

**Fix.** None yet. We weighed having the cable's port go down and up with the interface, but frames that are on their way at a change would then be lost with no row. Telling the host the state would leave wrong rows only for as long as that news takes. It has not been built.

**Test.** `tests/open_bugs/test_rows_of_a_cable.py`.
