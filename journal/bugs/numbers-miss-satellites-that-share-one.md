# Numbered links went to the wrong satellites in joined element files

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Two files that were each numbered from 1 were joined. The second ring's links were given to the first.

**Cause.** Tables named an object by their own copy of the rule, which lacked the `-2`. An object that was filtered out could stand for its namesake too.

**Fix.** Screening names every object once, for the constellation, tables of links and forwarding state alike. Names depend on what flies at the start, so a shell's table is now read after `time`.

**Test.** `test_numbers_count_objects_that_share_a_catalogue_number`, in `tests/system/test_files_as_meant.py`.
