# A cell `0,1` multiplied another column by 1,000

**Found by.** A model, in an independent check of 0.5.0's clients.

**How it showed.** 31.250 and 32.750 had a mean of 32,000, and a check passed.

**Cause.** The first comma in any column was taken for the file's decimal mark, and points then for thousands.

**Fix.** In an application's table, a number that is plain as it stands is never read as another.

**Test.** `Measures.ACommaInAnotherColumnMakesNoThousands`, in `tests/unit/tools/sweep/measures_test.cc`.
