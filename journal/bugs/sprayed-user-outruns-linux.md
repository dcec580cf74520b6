# A user whose packets take several ways gets twice what Linux does

**Found by** a model, in an independent check of e2963478 that compared users with Linux.

**How it shows.** One Reno flow sends for 20 s from Berlin to Mumbai, at 50 Mbit/s with a queue of 50 ms, under `metric = "hops"` and `equal_cost`. Split by flow, the user and Linux both get 42 Mbit/s. Split by packet, the medians of 12 seeds are 45 and 25, and of 30 others 44 and 19. The real runs were `late`. On a shorter path the two agree.

**Cause.** Known only in part. `TCP_INFO` was read every 3 ms in three real runs. Each left slow start at 1,100 to 1,350 packets and halved, as the user does. Each then found 4 to 13 more packets lost as that recovery ended, and halved again, to about 300. In one, 1,472 packets were outstanding under a window of 668.
So Linux probably stalls on a socket buffer behind the hole, and sends a burst when that fills. Users have no socket buffer, and send no particular packet again, so they have no hole to stall behind.

**Fix.** Scenario format 11 refuses users that back off with `split = "packet"`. A second halving after every reordered slow start would fit this case, but would be a constant tuned to it. A right model gives users a receive window and numbered repairs.
An earlier format only warns, so that its results still open and replay. No code could go: those replays need the receiver's reordering window, and so does any flow whose route changes. Open-loop load `along` a path may still be split by packet.

**Test.** `test_users_whose_packets_would_take_several_ways_are_refused` in `tests/system/test_users.py`.
