# An unquoted date still moved a row's values

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** With `Jan 9, 2027` in every row and an empty last column, the mean was 1 for 15.

**Cause.** [The first fix](unquoted-comma-shifts-measure.md) doubted a lone space only before a word.

**Fix.** It does so before a number too.

**Test.** `Measures.AnUnquotedSeparatorShiftsNoMean`.
