# Lost packets diluted a sample's estimate

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a mean delay was 3 to 4 ms off.

**Cause.** The sum of the errors was divided by all packets, and not by those delivered.

**Fix.** [The exact check](../the-exact-check.md) gives the result the exact model's synthetic figures, and makes the run `inexact` if a pair is off. The check costs an offline run of the whole load.

**Test.** `test_every_synthetic_figure_is_the_exact_models_with_the_real_packets_in_it`.
