# After a stop, the check left out the largest errors

**Found by** a model, in a check of the exact check's first version.

**How it showed.** Pings took 14 ms for over 1,200, and a run that ended with them was `valid`.

**Cause.** Only packets that had ended before the stop in both models were judged.

**Fix.** One that had ended in either is judged, and the other ends at the stop. That is the least by which they differ.

**Test.** `test_packets_that_only_the_exact_model_still_has_at_a_stop_are_judged`.
