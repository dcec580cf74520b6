# CUBIC users overshot in slow start

**Found by** a model, which compared a user's objects of 1 MB with Linux's on the same link.

**How it showed.** At 15 Mbit/s with a queue of 60 ms, the user lost 5.6% of its packets, and Linux none.

**Cause.** Users had only HyStart's test of delay. Linux also leaves slow start when a train of acknowledgements has lasted half a round trip.

**Fix.** Users have that test too. From 15 to 100 Mbit/s both now lose nothing, and objects' times agree within 1%, or 6% with jitter. [Slower links](cubic-users-overshoot-on-slow-links.md) needed another fix.

RFC 9438 raises the gain of CUBIC's Reno estimate to 1 past the old peak. Linux's `bictcp_update` does not, so neither do users.

**Test.** `test_cubic_leaves_slow_start_once_its_packets_fill_the_path` in `tests/system/test_users.py`.
