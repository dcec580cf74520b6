# A sample lost 30% for none after a change of routes

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 30% where the exact model lost nothing, with an estimated error of about 0.

**Cause.** Lumps had moved a queue's backlog, and the estimate forgot that at the first drop.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
