# A sample forgets a backlog when routes change

**Found by** [a model that compared a sample with the exact model](../logs/outside-check-of-0.6.0.md) in random worlds.

**How it shows.** A gateway goes down, which moves a flow off a pair's two full links. The pair's packets that were then queued on the first lose 56% on the second, where the exact model gives 91%.
The run's estimate is 15 points, so if those are most of the pair's packets it is `late`. Among twenty times as many it is `valid`, with the loss 1.7 points and the mean delay 3.5 ms off.

**Cause.** Which buckets are hot is chosen for each slot from that slot's routes alone. So the second link turns cold while 100 ms of the old load is still on its way there, and that is thinned. If the pair's own link is fast enough to keep it hot, the answer is exact.

**Fix.** [The exact check](../the-exact-check.md) measures the difference, so the run is `inexact`. To make such a run right, a bucket should stay hot until what was queued before it has drained, as under a lead. That makes a slot depend on the ones before it, which must come out the same on every host, after live changes and in a replay.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
