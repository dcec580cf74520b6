# A sweep's mean skipped failures that had a number or a colon

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `curl: (28) Connection timed out after 1001 milliseconds` became a measure, and the other probes' mean had no note. `TimeoutError: timed out`, a line with a time stamp, and a message among a table's rows were passed over too.

**Cause.** [The earlier fix](bug-sweep-mean-skips-bare-timeouts.md) asked only of lines with no number, and wanted a word of failure on both sides of the first colon. Tables had no such rule.

**Fix.** A line with a number is a failure if it reads as a sentence (`timeout after 1000 ms`, `probe 3 failed`), and a measure if it reads as a count (`lost 3`). With no number, one side of the colon is enough, and a time of day has no such colon. A message in place of a table's row is a word in every column.

**Test.** `Measures.AFailureWithANumberOrAColonLeavesNoMean`.

**Cost.** The rule still rests on a list of English words. A measure named like `lost after handover 3` needs a colon before its number.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
