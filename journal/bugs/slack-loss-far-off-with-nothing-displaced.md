# Slack moved the loss with nothing displaced

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, 64% of synthetic packets were lost, for 54.

**Cause.** The count of displaced packets knew of no event that starts no slot.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_a_synthetic_loss_that_parking_changes_is_not_the_results`.
