# A live event escaped slack's verdict

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** The same packets were `valid` live, and `late` when run again.

**Cause.** The count of displaced packets knew only the events that the run began with.

**Fix.** That count is gone. [The exact check](../the-exact-check.md) has the log of changes.

**Test.** `test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run`.
