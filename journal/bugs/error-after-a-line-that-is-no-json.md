# An `error` after a warning was missed

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** A tool's warning before its JSON, or one broken line, hid the error. So did a file that was too large, or a damaged archive.

**Cause.** Reading stopped at the first text that was no JSON.

**Fix.** [Failures are looked for first](failure-column-not-seen.md), in the whole file. After damage, reading goes on with the next object. A line that is cut short takes the next lines for its own values, so those are read again from their own start. A file of up to 512 MiB is searched, and a larger one keeps its run from counting. JSON is parsed once more for this.

**Test.** `Measures.AFailureIsSeenInWhatTheNumbersLeaveOut`, in `tests/unit/tools/sweep/measures_test.cc`.
