# A lead missed the drops of a short queue

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost nothing, for 3.7%.

**Cause.** Summaries tell only of backlogs over 0.25 ms, which such a queue never has.

**Fix.** A loaded queue that is so short is hot wherever a pair passes it.

**Test.** `test_a_pair_meets_load_that_the_forecast_does_not_have_there`.
