# A 16-bit obstruction map was partly read as clear

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Pixels with 22% to 50% of green were clear with 16 bits, and obstructed with 8.

**Cause.** libpng's simple reader takes 16-bit samples for linear light unless it is told otherwise.

**Fix.** `PNG_IMAGE_FLAG_16BIT_sRGB`.

**Test.** `test_a_maps_meaning_does_not_depend_on_how_it_is_saved`, in `tests/system/test_files_as_meant.py`.
