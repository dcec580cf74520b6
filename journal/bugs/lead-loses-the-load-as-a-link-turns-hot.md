# A lead lost the load as a link turned hot

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 22% for 36.

**Cause.** A copy was to end at the last bucket that was hot when it was made. Nobody brought it to one that turned hot while it was queued.

**Fix.** Copies go to their ends whenever the front has ample room, and not only near a slot's end. That costs the front up to 5 million hops a second. [The exact check](../the-exact-check.md) catches the rest. The check costs an offline run of the whole load.

**Test.** `test_a_pair_meets_load_that_the_forecast_does_not_have_there`.
