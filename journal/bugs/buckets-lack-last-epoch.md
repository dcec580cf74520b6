# `buckets.csv` lacks an epoch that the run ends within

**Found by** a model, in a test of the report.

**How it showed.** An offline run of 10 s with epochs of 3 s had no rows for its last second, though packets were dropped then. The report's plots of the sky are blank there.

**Cause.** Not traced. The network drained before that epoch's end, so its rows were probably never written.

**Fix.** None yet.

**Tests.** `tests/open_bugs/test_last_epochs_buckets.py`.
