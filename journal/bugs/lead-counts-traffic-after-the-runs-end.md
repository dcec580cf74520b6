# A lead counted traffic after the run's stop

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a run that stopped at 1 s counted 6 s of synthetic packets, and lost 51% for 0.

**Cause.** The background was a lead ahead at the stop, and the totals were its own.

**Fix.** [The exact check](../the-exact-check.md) stops where the run did, and gives the synthetic figures. The check costs an offline run of the whole load.

**Test.** `test_the_figures_end_at_the_runs_stop_and_not_a_lead_later`.
