# The lower MTU of an attached tap was ignored

**Found by** a model, in an independent check of the promises.

**How it showed.** A tap, its bridge and the machine behind it had an MTU of 1400. None of 50 full packets arrived, no ICMP answer went back, and all were `delivered`.

**Cause.** A tap takes a frame of any size, so the cable reported no MTU for it. Its bridge then dropped the frame.

**Fix.** The outer end reports the MTU of any interface, as it did [a wire's](attached-wire-mtu-degrades-run.md). That includes a container's `skein0`.

**Test.** `test_a_sender_learns_the_mtu_of_an_attached_tap` in `tests/system/test_attach.py`.
