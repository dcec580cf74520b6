# Slack sent real packets a false burst in each slot

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair took 18.6 ms for 15.4.

**Cause.** The shadows of packets that are parked into a new slot pass cold buckets as if those were empty, so a full one does not thin them.

**Fix.** [The exact check](../the-exact-check.md) measures the pair against the exact model, so such a run is `inexact`. The shadows are as they were: to thin them needs each cold bucket's state at a time that has passed. The check costs an offline run of the whole load.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
