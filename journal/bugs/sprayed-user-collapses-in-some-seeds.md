# A reordered user kept a reduction that it should have undone

**Found by** a model, in an independent check of e2963478 that compared users with Linux.

**How it showed.** With `split = "packet"`, a Reno user on an idle path of 50 Mbit/s got 5 in 15 seeds of 120, and lost nothing. Linux never did in 37 runs.

**Cause.** There were two. Acknowledgements are reordered too, so the news that a packet came after all could overtake the news that it was given up, and was thrown away. And a reduction could be undone only during its recovery, where Linux undoes it on a later D-SACK too.

**Fix.** The sender keeps such early news until the count of losses is next told, and may undo a reduction until the next one. The first guess was the second cause alone, and changed no seed of 40. A trace of one sender showed the other. Mending only that left 8 seeds of 200, and mending both leaves none.

**Test.** `test_a_first_loss_that_was_only_reordering_is_undone_whenever_that_is_told` in `tests/system/test_users.py`.
