# The report did not say that packets were rough

**Found by** a model, in a check of the lead.

**How it showed.** In a `valid` run, a burst of 293 rough drops was put down to a full queue, as fact.

**Cause.** Only a verdict's reason spoke of rough packets, and only if they were over 1%.

**Fix.** The report says how many were rough whenever any were, and gives each pair's difference from the exact model. Its table of bursts does not mark them: `packets.csv` and `skein explain` do.

**Test.** `test_a_run_with_a_lead_shows_its_rough_packets_and_its_check`.
