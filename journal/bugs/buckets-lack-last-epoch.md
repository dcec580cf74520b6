# `buckets.csv` lacks an epoch that the run ends within

**Found by** a model, in a test of the report.

**How it showed.** An offline run of 10 s with epochs of 3 s had no rows for its last second, though packets were dropped then. The report's plots of the sky are blank there.

**Cause.** A row was written only when the next epoch began, and only if that was no later than the run's end.

**Fix.** The last epoch's rows end with the run, and count nothing that comes later, so they do not depend on how long the drain takes. Routers, cells and endpoints' links write their open rows when the engine finishes, which also covers a stopped run.

**Tests.** `test_the_epoch_that_a_run_ends_within_has_rows` in `tests/system/test_path_buckets.py`.
