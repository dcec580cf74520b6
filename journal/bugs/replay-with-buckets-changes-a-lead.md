# Recording buckets changed a lead's replay

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** `replay --set record.buckets=true` exited 7 for a sound run.

**Cause.** Recorded buckets are hot, so that was another run.

**Fix.** The front has no figures for a cold bucket, so the run cannot be repeated with them. The refusal names `--exact`, which gives every bucket.

**Test.** `test_a_replay_records_the_buckets_of_a_lead_only_in_the_exact_model`.
