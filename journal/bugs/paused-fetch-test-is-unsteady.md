# The test of a killed fetch failed now and then

**Found by** a model, in a run of the tests under extreme load.

**How it showed.** `test_the_next_fetch_clears_what_a_killed_one_left_but_not_what_another_is_writing` failed now and then.

**Cause.** The test stopped a fetch 10 ms after its draft appeared. With that delay at 50 or 70 ms, as load can make it, the test waited in vain for the next fetch. By the code, the stopped one then holds the folder's lock, for which the next rightly waits.

**Fix.** Each fetch stops itself, through a preloaded library, at the first sync of its draft. That is before it takes the lock.

**Test.** That test, in `tests/system/test_own_files.py`.
