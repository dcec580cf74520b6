# Under a lead, a light pair's loss is off behind cold links

**Found by** [a model that compared a lead with the exact model](../logs/outside-check-of-0.6.0.md) in random worlds.

**How it shows.** A light pair reaches a full link, which another full link feeds at just its rate. The pair loses 82% where the exact model gives 84%. The run is `valid`, and no packet is rough. The error could be far larger if the pair were evenly paced too.

**Cause.** The background arrives there at an even pace, so the pair's loss depends on its phase. That is set by microseconds of waiting at the links before, which are 30% full, and cold. They [turn hot only while the front has room](paced-pair-falls-into-step.md). With `hot = "25 %"` the answer is exact.

**Fix.** [The exact check](../the-exact-check.md) measures the difference, so the run is `inexact`. To make such a run right, every loaded bucket on a pair's way to an overloaded one should be hot, which needs [a cheaper feed](../a-slots-start-in-the-front.md#what-stands-in-the-way).

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
