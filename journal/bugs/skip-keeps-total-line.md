# In JSON Lines, `skip` kept a total if the pointer had `*`

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The mean of 10 and 20 was 20, with their total.

**Cause.** With a `*`, only the entries were rows.

**Fix.** A line is a row too. Every row is searched whole, but for the rows within it. A file of one value is no row, so a key `total` beside its list skips nothing.

**Test.** `Measures.SkipSeesAllOfAJsonRowButTheRowsWithinIt`, in `tests/unit/tools/sweep/measures_test.cc`.
