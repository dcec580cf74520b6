# A firewall turned a device's outage into a hidden delay

**Found by** a model, in a check of the fix for [redirected packets](redirected-packets-are-dropped-by-skein.md). No release had it.

**How it showed.** An endpoint had one rule, which tracked no connections. A device's outage of 1.5 s then lost no packets, where it should lose 140. They arrived up to 2 s after their rows said. And a SYN that `dnat` led to a closed port read `eth0_down`, though its sender got a reset.

**Cause.** Every untracked packet was handed over, and waited in the kernel for an answer to ARP. A reset deletes its connection's entry before skein can ask.

**Fix.** Such a packet is lost if the endpoint has begun to ask for the device, and otherwise it went elsewhere. What waits is discarded within 0.5 ms: skein gives the entry the bridge's own address, and then empties it. Failing the entry would send "host unreachable" at once, and end a connection that a short outage should only delay.

**Cost.** Three netlink requests and one ARP request each 0.5 ms, while untracked packets come for a device that is down.

**Tests.** `test_a_firewall_keeps_nothing_for_a_device_that_is_down` and the one before it, in `tests/system/test_devices.py`.
