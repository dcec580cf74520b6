# A sweep's mean left out JSON rows that reported a failure

**Found by** a model's reading of the code, which then repeated.

**How it showed.** Rows of `{"rtt":10}`, `{"error":"timeout"}` and `{"rtt":30}` gave a mean of 20 with no note, which flatters the run. The row `2,,timeout` of a table gave the same mean, with a note on missing values.

**Cause.** [A failure](bug-sweep-mean-skips-numbered-timeouts.md) counted only against its own name, and a row gave it another.

**Fix.** In a list, a file of JSON values or a table, a row that reports a failure is a word for each name that has no number in it. Those names have no mean, and the page says why.

**Test.** `Measures.ARowThatReportsAFailureLeavesNoMeanForWhatItLacks`.

**Cost.** A log that mixes samples with unrelated errors gives no mean either. The rule rests on a list of English words.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
