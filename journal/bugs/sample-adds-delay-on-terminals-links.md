# A sample added delay on terminals' links

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, the synthetic mean delay was 9.2 ms for 4.8.

**Cause.** Lumps queue behind each other on a terminal's own link, which the estimate never saw.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_offline_with_no_real_packets_only_the_exact_model_runs`.
