# Whole flows met lumps at a busy bucket before the pair's path

**Found by** a model, in random worlds under a sample.

**How it shows.** A pair lost 62.6% for 57.9%, and in another world three pairs waited 2 ms too long. Both held on every seed, under `valid`, with an estimate of nothing.

**Cause.** Only buckets on a pair's path could be hot. A busy one before them had whole packets among lumps, which changed how many of those went on, and their spacing.

**Fix.** A bucket that gives hot ones over a tenth of their rate is judged as those on the path are. On three seeds of three such worlds, every pair was then within 0.3 points and 0.35 ms.

The first fix counted only flows that can be sampled. A further check found a feeder whose load came from a cell, and a pair that lost 56.8% for 61.5%. Every flow counts now.

**Cost.** Halyard at 0.024 runs 3% more packets, and choosing walks all flows twice.

**What is left.** The rule is applied once, so a feeder's own feeders count only by what they give the pair's buckets. Nothing estimates what lumps do at smaller feeders.

**Test.** `WholeChooser.TakesTheFlowsOfABusyBucketThatFeedsAHotOne`.
