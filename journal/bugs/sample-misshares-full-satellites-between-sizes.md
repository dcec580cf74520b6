# A sample shared a full satellite's loss wrongly

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, the synthetic loss was up to 11 points too low.

**Cause.** A full queue shares its room by packets' sizes and timing, which lumps change. The estimate counted drops, and not whose they were.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures. Offline with no real packets, only that model runs. The check costs an offline run of the whole load.

**Test.** `test_offline_with_no_real_packets_only_the_exact_model_runs`.
