# `skein check` ignored obstructions

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It gave no loss where half of every dish's sky was blocked, and the run lost 65%.

**Cause.** The flow model never looked along a terminal's line of sight.

**Fix.** `LinkGaps` looks up to 200 times in each slot, or about 100,000 times over all dishes.

**Test.** `test_check_foresees` in `tests/system/test_check_against_run.py`.
