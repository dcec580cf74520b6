# A failure was missed in a skipped row, or beside an unquoted comma

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The run counted, its check passed, and the sweep exited 0.

**Cause.** Each of three readers looked for failures among the rows that it had kept, and stopped at the first that it refused.

**Fix.** `app_failures.cc` looks once, in the whole file, before anything is skipped or parsed for numbers. In a row with too many cells, any cell that the column may have been pushed to counts. Going line by line was the first idea, but a quoted cell with a line break would have hidden the column.

**Test.** `Measures.AFailureIsSeenInWhatTheNumbersLeaveOut`, in `tests/unit/tools/sweep/measures_test.cc`.
