# `skein check` left out some delays, and guessed at splits

**Found by** a model's reading of the code, and the tests of the other fixes to `check`.

**How it showed.** Its mean delay lacked `ground_delay`, a PoP's fibre and the wait in a held outage. A flow that is split by packet was laid on one way, and others on ways that the run did not take. Behind a full link, others of the same rate counted as full too: 147 ms, where the run had 125.

**Cause.** The flow model lacked those terms, and drew a flow's way from its place in the sample. What its iteration left unsettled counted as overload.

**Fix.** It has the terms, draws as routers do, and follows a flow that is split by packet in up to 4,096 parts. A queue is full only if it loses over 0.1%.

**Test.** `test_check_foresees` in `tests/system/test_check_against_run.py`.
