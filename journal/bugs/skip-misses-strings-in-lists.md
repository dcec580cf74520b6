# `skip` never saw strings in JSON lists

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** `["total", 30]` was averaged in.

**Cause.** Lists were not searched, so that an inner row's label would not skip the outer one.

**Fix.** Only [the list whose entries are rows](skip-keeps-total-line.md) is left out of the search.

**Test.** `Measures.SkipSeesAllOfAJsonRowButTheRowsWithinIt`, in `tests/unit/tools/sweep/measures_test.cc`.
