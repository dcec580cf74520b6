# The live count of handovers ran on through a stop's grace

**Found by** a model, reading the code after [the same fix in results](end-with-counts-handovers-in-grace.md).

**How it showed.** Two seconds after a stop the view had 56 handovers, and the result had 22.

**Cause.** Only the merge left out the epochs after the stop.

**Fix.** A host also leaves them out of its running count, once it has recorded the stop. Any epoch that it applied before it heard stays in the live count, and the merge still removes that.

**Test.** `test_the_live_count_stands_still_in_the_grace` in `tests/system/test_handovers_after_a_stop.py`.
