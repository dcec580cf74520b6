# Halyard's download was 3 ms off under a sample

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, the download's mean wait was about 3 ms too short, at the sample that `check` advised.

**Cause.** A fraction of a point more loss on its way shortens the standing queue at its own link for seconds. The estimate added up each bucket alone.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
