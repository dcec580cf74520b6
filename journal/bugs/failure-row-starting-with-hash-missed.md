# A failed row was missed if its only number followed a `#`

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** With `failure = "error"`, the row `# 2,,timeout` did not fail its run.

**Cause.** [A comment is a row](failure-in-a-comment-line.md) only if it has a number, and `# 2` was none.

**Fix.** The mark is taken off first.

**Test.** `Measures.AFailureIsSeenInWhatTheNumbersLeaveOut`.
