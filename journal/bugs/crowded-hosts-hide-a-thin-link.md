# Hosts that wait for cores do not notice a thin link

**Found by** a model, in repeated runs of the tests on a busy guest.

**How it shows.** Three hosts share four busy cores, and the link to one is cut to 4 Mbit/s. That host keeps its satellites, and a long run stops at 5 s behind, as `late`. It failed 2 times in 4 before the fixes of 0.6.1, and 4 in 4 after them. With four cores for each host, under like load, the link was relieved 4 times in 4. No answer is wrong.

**Cause,** by reading. Frames also wait for a host that stands still. So once two hosts have stalled or waited for cores for 5% of the time, `trip_between` in `relief.cc` goes by their quickest frames, and those meet no queue.

**Fix.** None yet. Taking off only the delay that the stalls can explain was worked out, and not built. At 20% of stalls that is about one lookahead, which is most of what this link adds.

**Test.** `tests/open_bugs/test_relief.py`. Beside eight busy loops it failed 3 times in 3, and beside four it passed once.
