# A column `to (s)` was read as a satellite

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Under `source,destination,from (s),to (s)`, the row `0,1,2,5` linked satellites 0 and 5 for ever.

**Cause.** A satellite's heading was matched with its brackets ignored, and `destination` was unknown.

**Fix.** A heading that reads as a time with its unit names no satellite. `destination` does.

**Test.** `test_a_column_of_times_names_no_satellite`, in `tests/system/test_files_as_meant.py`.
