# `skein check` nearly doubled the loss to outages between two terminals

**Found by** a model, in an independent check of e2963478 that compared `check` with runs.

**How it showed.** With an outage of 1 s in every slot of 5 s, it gave 30%, and the run lost 16.7%.

**Cause.** The flow model took the two ends' outages to be independent. Both start with the slot.

**Fix.** `LinkGaps::share_into_outage` counts only the packets that were on their way at the slot's start, and those that leave after the sender's outage and arrive within the receiver's.

**Test.** `test_check_foresees` in `tests/system/test_check_against_run.py`.
