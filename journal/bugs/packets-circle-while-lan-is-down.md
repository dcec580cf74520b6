# Packets went round the sky while a LAN was down

**Found by** a model, in an independent check of the promises.

**How it showed.** A program ran `ip link set lan down`. 100 datagrams for a device then had 12,700 rows, all `delivered`, and nobody received any.

**Cause.** The LAN's route goes with its bridge, so the endpoint sent the packets back out by its default route. `DeviceGate` did not look at the bridge.

**Fix.** The LAN's prefix has an `unreachable` route of last resort. While the bridge is down and no other route leads there, a packet is `eth0_down`. A program that moves the prefix to a bridge of its own still gets its packets.
The bridge now has a fixed number, so that one which a cable made is still found after it is renamed.

**Tests.** `test_nothing_for_a_lan_that_is_down_goes_round_the_sky` in `tests/system/test_devices.py`, and `test_a_lan_that_a_cable_made_may_be_renamed` in `test_attach.py`.
