# A run that was stopped had no last sample of its routes

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A run of 4 h was stopped after 5 s of pings. `paths.csv` had no row, so the report had no route to draw.

**Cause.** Samples are spaced by the scenario's duration, and the last was taken only when that was reached.

**Fix.** A stop moves the time of the last sample to its own.

**Test.** `test_a_run_that_is_stopped_has_its_last_paths` in `tests/system/test_replay_any_result.py`.
