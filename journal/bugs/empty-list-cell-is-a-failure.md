# A cell of `[]` failed its run

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** Python writes an empty list of errors so, and the manual says that it reports nothing.

**Cause.** Only JSON's own empty list was known.

**Fix.** The text `[]` is not set either.

**Test.** `Measures.AnEmptyListOfErrorsIsNoFailure`, in `tests/unit/tools/sweep/measures_test.cc`.
