# An unquoted comma moved a row's values by one column

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** With an empty last column, `Aerzen, Germany` gave a mean of 765.5 for 1,500, with no note. A scenario's tables had the same fault.

**Cause.** Empty cells at a row's end were dropped before its width was checked.

**Fix.** A row wider than the header is refused as ambiguous if another row has an empty last cell, or if a space follows only some of its separators. Refusing every wide row was rejected, since programs and people do end rows with a separator. Stored scenarios, up to format 8, only warn. If every row has the same unquoted separator with no space, [only the cells tell](every-row-shifted-is-misread.md).

**Test.** `Measures.AnUnquotedSeparatorShiftsNoMean`, in `tests/unit/tools/sweep/measures_test.cc`.
