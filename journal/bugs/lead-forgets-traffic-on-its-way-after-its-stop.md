# A lead forgot traffic that was still on its way

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair lost 30% for 56.

**Cause.** Its link turned cold 0.2 s after the traffic's stop, though terminals' long queues went on feeding it.

**Fix.** A bucket stays hot for as long as a terminal's queue and delay can hold a packet. [The exact check](../the-exact-check.md) catches what that misses. The check costs an offline run of the whole load.

**Test.** `test_a_pair_meets_load_that_the_forecast_does_not_have_there`.
