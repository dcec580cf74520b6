# A one-host run with one holder got no result when its machine died

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** One of three hosts was down throughout. The run's machine fell silent and was dropped. `fetch` exited 5 for good, though only one disk was lost.

**Cause.** [It took two holders](stale-mirror-writes-another-result.md) to show that the run was not saved, unless one had seen its host hang up.

**Fix.** One holder is enough if [every other disk that it noted](two-stale-holders-write-another-result.md) is in sight.

**Test.** `test_a_lone_holder_saves_the_run_of_a_host_that_falls_silent_for_good`.
