# `skein check` dropped the same excess at a bottleneck and again at a cell

**Found by** a model, in an independent check of e2963478 that compared `check` with runs.

**How it showed.** 20 Mbit/s went through a gateway of 10 to a cell of 12. It gave 70%, and the run lost 50%.

**Cause.** A cell's downlink was solved first, with what is offered to its members.

**Fix.** It is solved after the routers, with what they and lossy links leave. A sender's outage does not count as thinning, since between outages the cell gets the whole load. The test showed too that a packet was sent at its terminal's rate, not at its slower cell's.

**Test.** `test_check_foresees` in `tests/system/test_check_against_run.py`.
