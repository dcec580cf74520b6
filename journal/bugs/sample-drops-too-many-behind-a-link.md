# A sample drops too many real packets behind a busy link

**Found by** two models at once: one ran Halyard for 60 s, and the other checked the verdict on lumps against two queues of its own.

**How it shows.** A Poisson flow shared a link with 500 Mbit/s, and then met a queue that was offered 123%. It lost 24.8% at a sample of 0.1, where the whole load gives 13.4%. At 0.05, one pair of Halyard lost 2.6% for 0.7%, and about as much with two more seeds. The runs were `valid`.

**Cause.** While a packet crosses a link, or passes a satellite's bucket, nothing else comes that way. So the next queue drains just before it arrives. A full queue is over its limit by one packet at most, and that gap makes room. Under a sample it is over by a lump, and the gap is too short. The error is from none to all of a pair's drops, by the share of the queue's load that came the same way.

**Fix.** Only in part. A tenth of a pair's drops between routers now counts as error, so a run is `late` once a pair loses 10% there.
A larger share would be nearer the truth. But Halyard has a pair that rightly loses 6%, so every sample of it would fail. [The error of lumps](../the-error-of-lumps.md#behind-a-link) has what a whole fix needs.

**Test.** `tests/open_bugs/test_sample_behind_a_link.py`.
