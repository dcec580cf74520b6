# With a lead, `nodes.csv` counted both sides of a partition

**Found by** a model, in a check of runs at their limits.

**How it showed.** Routers counted 11% more packets than the summary had hops.

**Cause.** A host that is down counts until its records break off, or its sky parts from the others'. Its routers' counts are the background's, but were written and dated by the front, a lead earlier.

**Fix.** They are dated by the background, and written once the front has got there. The date alone changed nothing, since the host's mirror ends at the cut, and all of it counts.

**Test.** `test_routers_count_one_side_of_a_partition_under_a_lead`.

**Cost.** None.
