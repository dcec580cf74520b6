# The advice on lumps was a dead end

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** It told the user to list pairs that were listed, and to lower a `hot` that was 0.

**Cause.** The advice did not go by the run's settings.

**Fix.** It names one step towards the exact model, which `run` accepts.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
