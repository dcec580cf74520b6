# A new mirror hardly caught up on a busy link

**Found by** a model, in an independent check of [an earlier fix](new-mirror-holds-up-real-packets.md), which had caused it. No release had it.

**How it showed.** Beside one TCP transfer a new mirror gained 30 kB/s, and the second was not begun. The host's last 14 s of packets had no row.

**Cause.** The pace backed off at any queue, though it was another's. One thread made the mirrors in turn.

**Fix.** The slice never shrinks, and each new mirror has its own thread.

**Test.** The crowded case of `tests/system/test_new_mirror_on_a_slow_network.py`.
