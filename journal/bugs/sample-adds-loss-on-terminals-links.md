# A sample added loss on terminals' links

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, 65.7% of synthetic packets were lost, for 60.3.

**Cause.** Drops in the sky left a downlink just full, where lumps overflow it. The estimate did not see terminals' links.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_offline_with_no_real_packets_only_the_exact_model_runs`.
