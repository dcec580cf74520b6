# The address of a device that was down could not be taken over

**Found by** a model, in an independent check of [the fix](delivered-to-a-device-that-is-down.md) that caused it. No release had it.

**How it showed.** One device went down, and another added its address. A server's 200 datagrams for that address were all dropped as `eth0_down`.

**Cause.** The receiver was taken from the address's number.

**Fix.** Before it drops a packet, skein asks the kernels of the endpoint and its other devices whether the address is theirs. For attached machines it asks the bridge on which port the address last answered.
The neighbours' table alone would not do: while skein drops the packets, the endpoint never asks again who has the address.

**What failed.** At first the endpoint went on sending to the old device, if it had had traffic. Its entry is now emptied. And a machine that moved to another cable and only listened was never found. With several cables, a packet for an address that has answered on none is now left to the endpoint, and is `delivered` even if nobody answers.

**Cost.** A packet that a device refuses costs one netlink request for each member of its LAN.

**What was left.** skein looked for a successor only while the first owner refused a packet. [A later fix](delivered-to-nobody-on-a-lan.md) replaces that.

**Tests.** `test_an_address_may_be_taken_over_from_a_device_that_is_down` in `tests/system/test_devices.py`, and `test_an_attached_machine_may_take_over_the_address_of_one_that_is_down` in `test_attach.py`.
