# A result's folder in `inputs` was not watched

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Runs that read two versions of a trained model shared a mean.

**Cause.** skein's own output was left out within `inputs` too.

**Fix.** There, only this sweep's own results and running hosts' files are.

**Test.** `WatchedSweep.AWholeResultIsWatchedIfItIsAnInput`, in `tests/unit/tools/sweep/input_watch_test.cc`.
