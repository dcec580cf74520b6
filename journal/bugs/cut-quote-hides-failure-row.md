# A row that was cut within quotes swallowed the next rows

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** Their failure was missed and their samples dropped, with exit status 0.

**Cause.** The next quote closed the cell, which then held whole rows.

**Fix.** A table is damaged if a row of several lines has an odd number of quotes, or holds a line that is a whole row with a number. Its run does not count.

**Test.** `Measures.ACutQuoteHidesNoRow`, in `tests/unit/tools/sweep/measures_test.cc`.
