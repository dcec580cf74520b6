# A run that outlasted its forwarding state kept the last routes

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Antennas stayed on satellites that had set, and delays grew.

**Cause.** The folder's end was never compared with the run's.

**Fix.** The steps must cover the run's part of the orbits. Shortest paths after the end would have mixed two kinds of routing in one result. A lone `fstate_0.txt` shows no step, and holds throughout.

**Test.** `test_forwarding_state_must_cover_the_run`, in `tests/system/test_files_as_meant.py`.
