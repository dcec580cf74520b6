# An `--out` with the user's own `runs/` was not watched

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Two versions of a script shared a mean.

**Cause.** A folder with `runs/` was taken for an earlier release's sweep, and so to have begun empty.

**Fix.** Only an empty folder is. In `runs/`, only the sweep's own results are left out.

**Test.** `WatchedSweep.NoFileIsSkeinsByItsNameAlone`, in `tests/unit/tools/sweep/input_watch_test.cc`.
