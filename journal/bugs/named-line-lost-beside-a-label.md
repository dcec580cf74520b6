# A named line had no mean beside a label

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `line = "rtt"` lost its number in a summary that also had `cc: bbr`.

**Cause.** [The fix for timeouts](one-sample-hides-timeouts.md) took every word for a missing sample. No release had this.

**Fix.** Only a name that comes twice makes the file a log.

**Test.** `Measures.OneAnswerAmongTimeoutsIsNoMean`, in `tests/unit/tools/sweep/measures_test.cc`.
