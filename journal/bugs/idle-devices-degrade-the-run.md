# A run with idle devices was now and then `degraded`

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** With no application at all, there were `emulator` rows at time 0: in about 1 run of 100 with one LAN, and 1 of 5 with sixty. [Counting a LAN's drops](device-packets-vanish-on-lan.md) brought it in.

**Cause.** A port has its carrier as soon as its device is up, but the kernel starts its queue later, in a background task. Until then it drops the bridge's own multicast. The count began with the carrier.

**Fix.** Drops count only between two reports that show both ends as operationally up, with no change of carrier. The kernel sets that state as it starts the queue. The numbers now come from those same reports: they used to be read a moment earlier, which left a second gap.

**Cost.** One more netlink request for each device that is looked at. One that is down, or has another MTU, is looked at in every audit.

**Test.** `test_idle_devices_lose_nothing_as_their_ports_start` in `tests/system/test_devices.py`. Nothing can hold that task back on purpose, so without the fix it fails only now and then.
