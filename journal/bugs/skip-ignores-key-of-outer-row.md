# `skip` ignored an outer row's own key

**Found by.** A model, in a second independent attempt to break the fixes of 0.5.1.

**How it showed.** A row with `"aborted": "timeout"` was averaged in.

**Cause.** [The second fix](skip-drops-whole-json-lines.md) let only keys that are true count, at every depth. No release had this.

**Fix.** A row's own keys count whenever they are set.

**Test.** `Measures.AnOuterRowIsSkippedByItsOwnKey`, in `tests/unit/tools/sweep/measures_test.cc`.
