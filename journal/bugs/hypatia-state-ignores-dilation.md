# With dilation or an offset, Hypatia's routes applied to another sky

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Delays were wrong, and then the path was lost.

**Cause.** A file's time is a moment in the orbits, and was taken for run time.

**Fix.** A file of routes has its own clock, with a start and a pace. Hypatia's counts from the epoch that all its elements share, or else from `time.start`. Rows keep their written times, because those name their files and decide which of an epoch's rows is last.

**Test.** `test_forwarding_state_follows_the_orbits`, in `tests/system/test_files_as_meant.py`.
