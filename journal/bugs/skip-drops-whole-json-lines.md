# `skip` dropped a JSON line for a total that it only held

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** With `"lost": {"total": 1}` beside the rows, only the seconds without loss were left. The mean was 150 for 82.5.

**Cause.** [The first fix](skip-keeps-total-line.md) searched an outer row as it does an innermost one. No release had this.

**Fix.** An outer row is skipped only for a label: a text, or a key that is true, outside any list of other rows.

**Test.** `Measures.ALineIsNotSkippedForTheTotalsThatItHolds`, in `tests/unit/tools/sweep/measures_test.cc`.
