# A sample lost too many in outages

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, 3% of synthetic packets were lost, for 0.

**Cause.** Lumps overflow a queue that holds packets through an outage. Neither the least sample nor the estimate knew of outages.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_offline_with_no_real_packets_only_the_exact_model_runs`.
