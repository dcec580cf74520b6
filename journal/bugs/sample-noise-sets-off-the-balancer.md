# A sample's noise set off the balancer

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, the synthetic mean delay was 45 to 53 ms for 39.

**Cause.** A link at 88.5% seemed over 90% by chance, so traffic was sent the long way.

**Fix.** [The exact check](../the-exact-check.md) works the balancer out afresh, and gives the synthetic figures. The check costs an offline run of the whole load.

**Test.** `test_the_balancer_is_worked_out_afresh`.
