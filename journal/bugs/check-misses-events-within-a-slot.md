# `skein check` missed events within a slot

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It gave no loss where a fade from 1 s on took 79%.

**Cause.** It judged each slot by its first epoch. A change of rate, loss or delay starts no slot, whether an event or a table's row gives it.

**Fix.** A slot is cut at each such change, and a ramp into 16 steps. Each span counts by its length, and for a phase of traffic only while that runs. If there are too many to model in a few seconds, the preview ends there, and says how far it got.

**Test.** `test_check_foresees` in `tests/system/test_check_against_run.py`.
