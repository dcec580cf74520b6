# A sample gave a hot link the wrong load

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 61% for 0, or took 27 ms for 54.

**Cause.** Lumps at a full link before the pair's path changed what came through to it. The estimate booked that with the lumps' own errors, which it ignored beside pairs.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
