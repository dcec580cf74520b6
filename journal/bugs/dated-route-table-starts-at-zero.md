# A dated routing table was moved to start at 0 s

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** A link that was closed from 3 s to 5 s after `time.start` was closed from 0 s to 2 s.

**Cause.** The table's reader was made for traces, whose dates count from the first row.

**Fix.** Dates and Unix times are moments in the orbits, by [the same clock as Hypatia's](hypatia-state-ignores-dilation.md). A table whose dates all lie outside the run is refused, since `time.start` was probably forgotten.

**Test.** `test_a_routing_tables_dates_are_moments_in_the_orbits`, in `tests/system/test_files_as_meant.py`.
