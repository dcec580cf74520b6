# A new discipline shortly before an outage made the host abort

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** An event gave an endpoint with a full tail-drop queue another `discipline`. An outage came before the old packets had left, and the host stopped at an assertion about an epoch that it had given up.

**Cause.** The managed packets waited behind the times of packets that the outage had cut. Only the next packet to come freed the link, from the cut on, so they then had their turns in the past.

**Fix.** Packets that are held have their turns at the cut, whether or not another comes.

**Test.** `test_packets_that_a_new_discipline_holds_are_lost_at_the_cut_with_those_ahead`, in `test_changes_meet_queues.py`.
