# Slack mistimed the load that real packets met

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 6.4% for 0.3.

**Cause.** A copy gets its true time, but its original has met the events of cold links at its parked time.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
