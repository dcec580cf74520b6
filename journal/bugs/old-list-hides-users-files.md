# An old result's list hid the user's files from a sweep

**Found by.** A model, reading the code.

**How it showed.** Where a result had once been written, the user's own `apps/` or `summary.json` was not watched. So two versions of a script could share a mean.

**Cause.** The watch left out every name in `.skein.sums`, whatever was there now.

**Fix.** An entry is skein's only while all under it is listed, and is older than the list or has its digest.

**Test.** `WatchedSweep.AnOldResultsListHidesNoFileOfTheUsers`, in `tests/unit/tools/sweep/input_watch_test.cc`.
