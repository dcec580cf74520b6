# An accepted event made a sampled result unreplayable

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** `replay`, and a run of its `scenario.toml`, exited 2.

**Cause.** A live event is judged by one rule when it is given, and was judged by a stricter one when the log was read.

**Fix.** The least sample goes by the planned events alone, and a replay does not ask for it. The exact check measures what the event did.

**Test.** `test_a_sampled_result_with_a_live_event_can_be_replayed_and_run_again`.
