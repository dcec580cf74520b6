# `hops.csv` named epochs that `epochs.csv` lacked

**Found by** a model's reading of the code.

**How it showed.** A queue drained for a second after a run's end. Its hops named epochs up to 100, and `epochs.csv` ended at 49. So the checker could not judge those hops, nor any in the grace.

**Cause.** Workers recorded only the epochs that start before `duration`.

**Fix.** With `record.hops` they record the later ones too, marked so that no total counts them. The merge keeps those up to the last hop, since how far a host runs beyond that is chance.

**Failed try.** That alone left out a last hop from a gateway to a server. Offline it is booked as the packet joins the antenna's queue, and the run ended seconds before its epoch. A host now calls itself empty only once every host has passed its latest hop.

**Cost.** With `record.hops`, an offline drain runs on to that hop.

**Test.** `test_the_epochs_of_hops_after_the_end_are_in_the_table_of_epochs` and `test_a_last_hop_to_a_server_has_its_epoch_though_it_is_booked_long_before` in `tests/system/test_queues_at_link_changes.py`.
