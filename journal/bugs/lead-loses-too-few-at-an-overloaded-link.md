# A lead lost too few at an overloaded link

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 3 to 6% for 9 to 14.

**Cause.** Several cold links before it each shook the packets' spacing a little, which the front lacks.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
