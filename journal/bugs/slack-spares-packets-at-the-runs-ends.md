# Slack spared packets at the run's ends

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, 44.6% of synthetic packets were lost, for 49.4.

**Cause.** Parking shifts one flow against another, so they do not meet at the run's start and end.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_a_synthetic_loss_that_parking_changes_is_not_the_results`.
