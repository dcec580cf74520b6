# A lead missed a burst between two summaries

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost nothing, for 5.2%.

**Cause.** The front learns of a cold bucket's backlog up to 10 ms late.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
