# A check on a matrix's `delay p99` could never pass

**Found by** a model, from reading.

**How it showed.** It was accepted, and failed after every run for want of a number.

**Cause.** `demands.csv` has each row's percentile, from which the entry's does not follow.

**Fix.** It is refused before the first run, with the advice to name a demand.

**Test.** `test_a_check_on_a_matrixs_own_p99_is_refused`.

**Cost.** Nothing.
