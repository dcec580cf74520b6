# CUBIC users overshot in slow start on slow links

**Found by** a model, while checking [the fix for faster ones](cubic-users-overshoot-slow-start.md).

**How it showed.** At 7 Mbit/s a user lost 5.3% of an object of 1 MB, and Linux 1.7%. At 10 Mbit/s the user lost 14%.

**Cause.** HyStart's train breaks at a pause of over 2 ms. A user's acknowledgements are for two packets, so its train broke below 12 Mbit/s. A trace showed that Linux answers nearly every packet of a slow start, so its train holds down to 6 Mbit/s.

**Fix.** The pause may be 2 ms for each packet that is acknowledged. Users now lose nothing at 7 or 10 Mbit/s.

The machine did not allow real CUBIC. Until it leaves slow start it sends as Reno does, so the train's rule was applied to traces of real Reno. It ended slow start before any loss showed in 0 of 15 objects at 5 Mbit/s, 16 of 19 at 7, and 24 of 24 at 10. At 7 Mbit/s a delay of 0.3 ms breaks a real train, which would explain the 1.7%.

**Test.** `test_cubic_leaves_slow_start_once_its_packets_fill_the_path` in `tests/system/test_users.py`.
