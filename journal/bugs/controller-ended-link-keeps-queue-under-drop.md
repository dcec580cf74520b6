# A link that a controller ended kept its queue under `in_flight = "drop"`

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A table's row that ended a full link lost its queue. A controller's order for the same time delivered all of it.

**Cause.** A tail-drop bucket fixes a packet's fate as it joins, and the order was not known then.

**Fix.** The times at which answers can hold follow from the scenario. A packet that would leave after the next one keeps its time, but waits in `UnsureHops` until the epochs up to its leaving are settled. It then has the fate that a table would give it, however short the `lag`.

**Cost.** Only with both a controller and `drop`: those packets take the general path, not a plain hop.

**Test.** `test_a_link_between_satellites_has_a_gap_by_a_table_or_a_controller`, in `test_changes_meet_queues.py`.
