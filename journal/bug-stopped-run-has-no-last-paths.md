# A run that was stopped had no last sample of its routes

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A run of 4 h was stopped after 5 s of pings. `paths.csv` had no row, so the report had no route to draw.

**Cause.** Samples are spaced by the scenario's duration, and the last was taken only when that was reached.

**Fix.** A stop moves the time of the last sample to its own.

**Failed try.** That sample first had its satellites where they were as the epoch began, half a degree back under dilation. `test_what_it_shows_is_what_the_result_holds` caught it. They are now placed at the sample's own time.

**Test.** `test_a_run_that_is_stopped_has_its_last_paths` in `tests/system/test_replay_any_result.py`.
