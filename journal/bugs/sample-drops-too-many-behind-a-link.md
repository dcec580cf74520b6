# A sample drops too many real packets behind a busy link

**Found by** two models at once: one ran Halyard for 60 s, and the other checked the verdict on lumps against two queues of its own.

**How it shows.** A Poisson flow shared a link with 500 Mbit/s, and then met a queue that was offered 123%. It lost 24.8% at a sample of 0.1, where the whole load gives 13.4%. At 0.05, one pair of Halyard lost 2.6% for 0.7%, and about as much with two more seeds. The runs were `valid`.

**Cause.** While a packet crosses a link, or passes a satellite's bucket, nothing else comes that way. So the next queue drains just before it arrives. A full queue is over its limit by one packet at most, and that gap makes room. Under a sample it is over by a lump, and the gap is too short. The error is from none to all of a pair's drops, by the share of the queue's load that came the same way.

**Fix.** All of a pair's drops between routers counted as error, so a run was `late` once a pair lost 1% there. At first a tenth counted, which spared Halyard, but left a run `valid` that lost 8.3% for 3.0%.
That failed every sample of Halyard. Now the flows through such a queue [run whole](../whole-flows.md), and the verdict guards only pairs that the sample did not know of.

**Test.** `test_a_run_is_late_if_a_pair_loses_much_among_lumps`, and `test_whole_flows.py`.
