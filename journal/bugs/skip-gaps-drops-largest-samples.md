# `skip = ""` dropped `1,234` and `>5000`

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The mean was of the small samples.

**Cause.** Any line that did not parse as the name and a number was a gap.

**Fix.** A line in which no word but the name comes before a numeral may be a sample, so it leaves the run with no mean, as such a cell of a table does.

**Test.** `Measures.WhatMayBeASampleIsNoGap`, in `tests/unit/tools/sweep/measures_test.cc`.
