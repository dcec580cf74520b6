# A LAN lost IPv6 for good after some changes

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** A program took `lan` down, gave it a hardware address and brought it up, or set its MTU under 1280 for a moment. From then on, no device's IPv6 packet left the LAN.

**Cause.** Linux removes the bridge's IPv6 addresses in both cases. skein gave them back only as it came up, and knew it only by its first name and hardware address.

**Fix.** A LAN is known by its namespace and its number there, which no change alters. It gets its addresses back by the same rule as `eth0`, and also when netlink's news has been lost.

**Test.** `test_the_lan_gets_its_ipv6_back_after_any_change` in `tests/system/test_devices.py`.
