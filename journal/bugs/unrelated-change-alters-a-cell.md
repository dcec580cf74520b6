# An unrelated change altered a cell's packets

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A `fifo` cell got `codel` just as a held outage ended. A change of nothing, far away but known at that time, had it deliver 194 packets for 190.

**Cause.** A change starts an extra slot. As a slot starts, the cell ended the outage before it took the epoch's discipline, and within a slot after.

**Fix.** An outage always ends by the member's alarm, after the discipline has changed.

**Test.** `test_an_extra_slot_alters_nothing_as_a_cell_gets_a_discipline_and_an_outage_ends`, in `test_changes_meet_queues.py`.
