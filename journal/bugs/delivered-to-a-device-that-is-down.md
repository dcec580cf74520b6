# Packets that a device's `eth0` refused were `delivered`

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** Twenty pings to a device whose `eth0` was down, or had too low an MTU, got no answer and were all `delivered`. For an endpoint they were `no_link`.

**Cause.** Only the endpoint's own interface was looked at.

**Fix.** The receiver's host also knows the longest packet that all of an endpoint's devices take (`dataplane/edge/device_gate.cc`). For a longer one it finds the device, by the address or by asking the NAT's connection tracking, and drops the packet as `eth0_down` or `eth0_mtu`. It still hands over what the endpoint would deal with itself: a packet too long for the bridge, and one for a socket at the device's address, such as a transparent proxy's.

**What failed.** We first called this no bug, because of those proxies, and because no packet behind NAT names its device. The kernel can be asked about both. We also weighed handing the packet over and changing only its row. But it may wait for ARP, and arrive once the device is up.

**Cost.** Two comparisons for each packet, and one or two more sockets for an endpoint with devices. While a device is down or has a low MTU, a packet that it would refuse costs a netlink request. Under `nat` that is each of the endpoint's packets of that size.

**What is left.** A program's own redirection of a device's address, without `nat`, is not followed. Later fixes cover [fragments and errors under `nat`](delivered-through-nat-to-a-device-that-is-down.md), and [attached machines](delivered-to-an-attached-machine-that-is-down.md).

**Tests.** `test_what_a_devices_interface_refuses_is_not_delivered` and the three after it, in `tests/system/test_devices.py`.
