# A grey obstruction map that was saved as RGB read as clear

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Its black obstructions were taken for no data.

**Cause.** Whether a map is grey was taken from the PNG's colour type.

**Fix.** It is taken from the pixels, so such a map is refused as ambiguous however it is saved. A colour map with no obstruction and no alpha has the same pixels, and is refused too.

**Test.** `test_a_maps_meaning_does_not_depend_on_how_it_is_saved`, in `tests/system/test_files_as_meant.py`.
