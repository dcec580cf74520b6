# An `error` after a damaged value in its own object was missed

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `{"rtt": -nan, "error": "no reply"}` counted. An inner `error` after such a value failed the run.

**Cause.** [The first fix](error-after-a-line-that-is-no-json.md) went on at the next brace, whatever its depth.

**Fix.** A damaged value is read again by its brackets and words alone, so each key keeps its depth. A damaged file that `measures` names fails its run in any case.

**Test.** `Measures.AFailureIsSeenInADamagedObjectAtItsOwnDepth`, in `tests/unit/tools/sweep/measures_test.cc`.
