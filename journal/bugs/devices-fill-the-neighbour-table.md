# Devices could fill the machine's table of neighbours

**Found by** a model, as a lead in an independent check of 0.5.0.

**How it showed.** Only by reading: each device took two entries for each IP version, of 1,024 that all namespaces share by default. Past that, the kernel drops packets.

**Cause.** A device and its router found each other by ARP.

**Fix.** Each has an empty entry for the other, which is marked as externally learned. The kernel does not count those, and ARP fills them in. Devices that talk to each other still take entries.

**What failed.** The entries first held the hardware addresses. An independent check by a model changed one, and lost 8 s of packets to the stale entry.
On a busy machine the router's entries were sometimes gone, since the kernel drops a bridge's neighbours when it finds it without a carrier. From Linux 5.16 that is turned off for `lan`.

**Test.** `test_devices_take_no_room_in_the_machines_table_of_neighbours` in `tests/system/test_devices.py`.
