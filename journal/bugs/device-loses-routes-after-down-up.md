# A device's routes did not return with its `eth0`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After a down and up it had no route and no IPv6 address.

**Cause.** Only interfaces with a veth in the hub were watched.

**Fix.** The hub gives each device's namespace an id, and so hears of it. The bridge `lan` lost its IPv6 addresses in the same way, and gets them back too.

**Test.** `test_a_device_and_the_lan_work_again_after_going_down_and_up` in `tests/system/test_devices.py`.
