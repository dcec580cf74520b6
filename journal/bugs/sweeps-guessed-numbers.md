# A sweep guessed which numbers were samples

A sweep told samples from totals and failures by lists of words. Each fix lengthened a list, and the next file got past it.

Today a sweep takes unasked only a number that comes once, or a table that is all numbers. For the rest it [is told](../a-sweep-is-told.md), by [`measures`](../../docs/sweep.md#applications-numbers). That replaced most of the fixes below.

## A sweep averaged a number that was cut short

**Found by** two independent checks run by a model (the `study` and `inputs` parts).

**How it showed.** A program that was stopped with a part of its output in a buffer left `15` for `1500000`, and the mean of a constant column was below it.

**Cause.** A last line needed no ending.

**Fix.** In a file of 1,000 bytes or more, a last line with no ending is left out, with a note. No usual buffer cuts a smaller file, and `printf 42 >score` must still work. A last row with too few cells is refused at any size.

**Test.** `Measures.ALastLineThatABufferMayHaveCutIsLeftOut`.

**Failed tries.** Looking for a size that is a multiple of 4,096 would miss C++ streams and musl, whose buffers are not.

**Cost.** A whole file of that size that merely lacks its last line ending loses one sample.

## A sweep averaged a total in JSON, or one with no label

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** Samples of 1 and 3 gave 2.67 beside `{"flow":"total","n":4}`, or above the row `,4` of a table.

**Cause.** [Totals](#a-sweep-averaged-a-row-of-totals-whose-label-was-not-in-its-first-cell) were looked for only in tables, and only by their label.

**Fix.** A name that a JSON row of totals shares with other rows has no mean. A table is left out if its first row with no label has the sum of a column above it. Both are noted.

**Test.** `Measures.ATotalInJsonOrWithNoLabelIsNoSample`.

**Cost.** A sample that looks like such a total costs its mean too.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep averaged a row of totals whose label was not in its first cell

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Samples of 100 and 300 gave 266.67, with no note, in a table that pandas wrote with its index: `2,Total,400`. So they did under the labels `All`, `Aggregated`, `[SUM]` and `Total bytes`.

**Cause.** [The earlier fix](#a-sweep-averaged-rows-such-as-mean-and-std) looked only at the first cell, and only for a whole word from a short list.

**Fix.** Every cell is looked at. A label may be in brackets, and a word for a total may begin or end a phrase. A word that fills its whole column sets no row apart.

**Test.** `Measures.ARowOfTotalsIsFoundWhereverItsLabelIs`.

**Cost.** A table in which some samples are labelled `max` or `all` is left out too, with a note. The rule still rests on a list of English words.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep averaged rows such as `mean` and `std`

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Samples of 10 and 20 gave 13, with those two rows below them. `stalls=3,freezes=4` gave a measure called `stalls=3,freezes`, and a Latin-1 heading made the sweep's tables unreadable to pandas.

**Cause.** Only a few words for totals were known, and some only in the last row. A comma did not end a number, and names were not checked.

**Fix.** A table with a row that starts with a statistic's name is left out, with the cause, and so is a file with a name that is not UTF-8. Such a line counts as one with several numbers.

**Test.** `ARowThatIsNoSampleIsNeverAveraged` and `ALineThatFailsToGiveItsNamesNumberLeavesNoMean` in `tests/unit/tools/sweep/measures_test.cc`.

## A sweep knew failures and totals only by English words

**Found by** a model's reading of the code, which then repeated.

**How it showed.** `keine Antwort` between two samples left the mean of the rest, which flatters a run whose probes failed. A row `Summe` was averaged with its samples. Nothing said so.

**Cause.** [Failures](#a-sweep-took-a-measures-name-for-a-report-of-a-failure) and [totals](#a-sweep-averaged-a-row-of-totals-whose-label-was-not-in-its-first-cell) were known by lists of words. `upload: timed out` read as a name with a value.

**Fix.** The lists are gone. A number gets a mean only if that needs no guess, or if [`measures` names it](../a-sweep-is-told.md#which-numbers).

**Test.** `tests/system/test_sweep_measures.py`, `Measures.NoTotalOrStatisticIsAveragedWhateverItIsCalled` and `Measures.NoLineAmongSamplesIsPassedOverWhateverItSays`.

**Failed tries.** A table was left out if a row had a label below numbered rows, and their sum. That was built and undone, since an independent check run by a model (its `input-fixes` part) lost a sound table to it: `10,1 20,2 unlimited,3`. Rules that need no words can only warn. `keine Antwort` has the same form as `connecting again`, and `a,1000 b,2000 Summe,3000` the same as three samples. To give such files no mean takes it from programs that kept to the manual, which is why that came last, and with an upgrade step.

## A sweep's mean skipped failures that named nothing

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Four of six probes wrote `timed out` among bare numbers, and the sweep gave the mean of the other two with no note.

**Cause.** A line with no number was split at its last gap, so this was the word `out` for a measure called `timed`.

**Fix.** Among bare numbers, any line of words but a comment leaves no mean. Among named ones, so does a line that has a word of failure and no known name, for every name in the file. Other lines there, such as `done`, are harmless, so that rests on a list of English words.

**Test.** `AFailureThatNamesNothingLeavesNoMean` in `tests/unit/tools/sweep/measures_test.cc`.

## A sweep's mean left out JSON rows that reported a failure

**Found by** a model's reading of the code, which then repeated.

**How it showed.** Rows of `{"rtt":10}`, `{"error":"timeout"}` and `{"rtt":30}` gave a mean of 20 with no note, which flatters the run. The row `2,,timeout` of a table gave the same mean, with a note on missing values.

**Cause.** [A failure](#a-sweeps-mean-skipped-failures-that-had-a-number-or-a-colon) counted only against its own name, and a row gave it another.

**Fix.** In a list, a file of JSON values or a table, a row that reports a failure is a word for each name that has no number in it. Those names have no mean, and the page says why.

**Test.** `Measures.ARowThatReportsAFailureLeavesNoMeanForWhatItLacks`.

**Cost.** A log that mixes samples with unrelated errors gives no mean either. The rule rests on a list of English words.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep's mean skipped failures that had a number or a colon

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `curl: (28) Connection timed out after 1001 milliseconds` became a measure, and the other probes' mean had no note. `TimeoutError: timed out`, a line with a time stamp, and a message among a table's rows were passed over too.

**Cause.** [The earlier fix](#a-sweeps-mean-skipped-failures-that-named-nothing) asked only of lines with no number, and wanted a word of failure on both sides of the first colon. Tables had no such rule.

**Fix.** A line with a number is a failure if it reads as a sentence (`timeout after 1000 ms`, `probe 3 failed`), and a measure if it reads as a count (`lost 3`). With no number, one side of the colon is enough, and a time of day has no such colon. A message in place of a table's row is a word in every column.

**Test.** `Measures.AFailureWithANumberOrAColonLeavesNoMean`.

**Cost.** The rule still rests on a list of English words. A measure named like `lost after handover 3` needs a colon before its number.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep passed over lines such as `rtt timed out`

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `rtt` got the mean of the replies alone, with no note, which flattered the arm that lost most. `rtt=40ms loss=0` became a measure.

**Cause.** Each line was split by itself, so this one gave the word "out" to the name "rtt timed".

**Fix.** The names that have numbers are found first. A line that starts with one of them, and does not give its number, is a word for it, and the name then has no mean.

**Test.** `Measures.ALineThatFailsToGiveItsNamesNumberLeavesNoMean`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep averaged percentiles, flagged totals and logged failures

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Samples of 40, 60 and 20 above a row `p99` gave 180. Means were also wrong beside `{"summary":true}`, a total with an earlier word such as `"algo":"min"`, `WARNING: timeout` and `{"r":{"ok":false}}`. `stream 1 40ms` gave 1 in the unit `40ms`.

**Cause.** The lists of words lacked percentiles and log levels. Only a JSON row's first label counted, and never a key. `ok` was compared with the whole path of keys. Any word passed for a unit.

**Fix.** Each of those now leaves no mean, with a note. `p99` is still a name in a file that has had one such as `p1`.

**Test.** `Measures.PercentilesFlaggedTotalsAndLoggedFailuresLeaveNoMean`.

**Cost.** A table whose first peer is named like `p50` is left out, with a note.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep read `1,200` as 1.2, and lost columns to a comma

**Found by** two independent checks run by a model (the `study` and `inputs` parts).

**How it showed.** Load times of 1,200, 1,400 and 900 had a mean of 301. A comma in a heading of a TSV file, or in a time, made whole columns vanish with no note.

**Cause.** Applications' tables were read without the checks that a scenario's files get. Commas were always tried first as the separator, and any cell could set the file's decimal mark.

**Fix.** The separator is the one that parts the most lines alike. Only cells that are numbers show the decimal mark, and the table is read by the same rules as a scenario's, so a doubtful number gives a note and no mean.

**Test.** `Measures.ATablesHeaderAndSeparatorAreFoundAsAPersonWould` and `ARowThatIsNoSampleIsNeverAveraged`.

## A heading such as `50%` made a sweep leave out a table

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files). It came with [the rule for headers](#a-sweep-took-titles-data-and-totals-for-what-they-were-not), and was in no release.

**How it showed.** The table that pandas' `describe` writes was noted as having no header.

**Cause.** Any number with a unit made a row count as data.

**Fix.** One that stands over a bare number is a heading.

**Test.** `Measures.ATablesHeaderAndSeparatorAreFoundAsAPersonWould`.

## A sweep left values and files out of its means with no word

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** A column of 40, `timeout`, `timeout` and 50 had a mean of 45. A column of `40ms`, and a `.json.gz`, gave nothing.

**Cause.** Whatever was no plain number was passed over.

**Fix.** [Every value is a number, a missing value or a word](../comparing-arms.md#what-a-mean-leaves-out). A word leaves its name with no mean, and the page says so. Units and gzip are read.

**Test.** `Measures.WhatMayBeANumberIsNeverLeftOutInSilence` and `AGzippedFileIsReadLikeThePlainOne`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep took a measure's name for a report of a failure

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A file with `lost_at_handover=3` or `failed_to_connect 0` gave no value for any name. The other way, `timeout seq=3` and `connect: refused` were still averaged over.

**Cause.** [The fix for numbered timeouts](#a-sweeps-mean-skipped-failures-that-had-a-number-or-a-colon), which no release had, parted a name at `_` and then read it as a sentence. Only `:` marked a label.

**Fix.** One word is a name, however it reads. Several before `=` are one too, unless they end in a word such as `seq`. A count of none, as in `9 sent, 0 lost`, is no failure. A failed step of a probe, such as `connect`, is one.

**Test.** `Measures.ANameThatReadsLikeAFailureIsStillAMeasure` and `Measures.AFailureWithANumberOrAColonLeavesNoMean`.

**Cost.** None. The rule still rests on lists of English words.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep took samples for totals

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** A file lost its means to `"all_acked": true` in some rows, to a row `unlimited,3` below `10,1` and `20,2`, or to peers named `p25` and `p26`.

**Cause.** The rules for [flags and percentiles](#a-sweep-averaged-percentiles-flagged-totals-and-logged-failures) and for [sums](#a-sweep-knew-failures-and-totals-only-by-english-words), which no release had, were too wide.

**Fix.** Only a few whole keys, such as `summary`, flag a total. A labelled row with a sum is only noted. `p25` and `p75` decide nothing.

**Test.** `Measures.SamplesThatOnlyLookLikeTotalsKeepTheirMean`.

**Cost.** None.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## `900 ms` and `4.2 s` were two measures

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** The mean in ms left out the slow run: 925 for 2,017.

**Cause.** A unit was a part of a measure's name.

**Fix.** Units of one kind are converted to the smallest that the name has.

**Test.** `Measures.RunsShareAUnitOrThePageSaysWhyNot`.

## A sweep took titles, data and totals for what they were not

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** Under a title, all columns were averaged as one measure. With no header, the first row's numbers named the measures. A row of totals was averaged in.

**Cause.** The first line that was no comment was the header unless it held only numbers, and columns with equal headings were joined.

**Fix.** Titles are passed over, and a comment just above the numbers may be the header. A first row with any number in it, or a total, leaves the file out with a note. Columns that share a heading are numbered.

**Test.** `Measures.ATablesHeaderAndSeparatorAreFoundAsAPersonWould` and `ARowThatIsNoSampleIsNeverAveraged`.

**Cost.** A header such as `host,50,95` cannot be told from data, so its columns must be renamed, to `p50` and `p95`.
