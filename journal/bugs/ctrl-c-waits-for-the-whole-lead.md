# Nothing heeded a stop until a whole lead was worked out

**Found by** a model, in a check of runs at their limits.

**How it showed.** With a lead of 10 s and too much load, Ctrl-C and `skein stop` did nothing for minutes, and the local host went on after its client was killed.

**Cause.** Hosts gain their lead before the loop that hears of a stop. A stop then also put the end of synthetic traffic a whole lead later, so that a replay would have the same.

**Fix.** A stop ends the wait for the lead. Traffic ends at the stop, or wherever the background has got. A replay still goes on for a lead, which covers that, and it judges only packets that ended before the stop.

**Test.** `test_a_stop_does_not_wait_for_a_lead_to_be_gained`.

**Cost.** None. A stopped run with a lead also ends up to a lead sooner.
