# Packets that found no endpoint of a fleet were in no measure

**Found by** a model, in an independent check of 0.5.0's clients.

**How it showed.** A terminal sent to a fleet, and was down for half of the run. `skein explain` said that 0% were lost, and a check that `all pairs` loses none passed.

**Cause.** Such a packet was recorded with no receiver, like one for nobody's address. Those are rightly in no pair.

**Fix.** It keeps the fleet as its receiver, and part format 7's header has the fleets' names. So it is in `flows.csv`, and in all that is made from that. A replay looks for the fleet's endpoint afresh.
`skein explain --to` adds a total over the pairs of a fleet or of an endpoint's links. Counting every packet without a receiver would have been less code, but would have made stray multicast and name look-ups into loss.
The live view [got them later](live-view-lacks-fleets-losses.md).

**Tests.** `test_packets_that_find_no_member_count_as_lost` in `tests/system/test_orbit.py`. Two tests there, and one in `endpoint_links_test.cc`, expected no receiver. They now expect the fleet, and are otherwise as they were.
