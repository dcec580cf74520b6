# A lead forgot a backlog that real packets had built

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 14% for 19.

**Cause.** Copies ended after that backlog, and their originals had passed the next link before it turned hot.

**Fix.** Copies go to their ends whenever the front has ample room. [The exact check](../the-exact-check.md) catches the rest. The check costs an offline run of the whole load.

**Test.** `test_a_pair_meets_load_that_the_forecast_does_not_have_there`.
