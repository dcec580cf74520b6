# `run` refused the sample that was advised

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** A `late` verdict named a sample that was too small. With `record.demands`, `check` named one though none was allowed.

**Cause.** The verdict's least sample left out the rule for terminals' links.

**Fix.** A run in real time takes it from every rule. `record.demands` now goes with a sample, since the check gives that table.

**Test.** `test_a_late_run_advises_no_sample_that_full_uplinks_forbid`.
