# Samples above a table's header were dropped as titles

**Found by.** A model, in an independent check of 0.5.0's clients.

**How it showed.** The mean of 900 and 10 was 10.

**Cause.** Nothing looked at the rows above the header.

**Fix.** A row there with every column, and a number in the one that is asked for, leaves no mean unless `skip` names it.

**Test.** `Measures.ASampleAboveTheHeaderIsNoTitle`, in `tests/unit/tools/sweep/measures_test.cc`.
