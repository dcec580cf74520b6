# A failure in an unended last line was missed

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The run counted, if the file had 1,000 bytes or more.

**Cause.** A line that may be cut short was dropped before the search.

**Fix.** [Failures are looked for first](failure-column-not-seen.md), in the whole file.

**Test.** `Measures.AFailureIsSeenInWhatTheNumbersLeaveOut`, in `tests/unit/tools/sweep/measures_test.cc`.
