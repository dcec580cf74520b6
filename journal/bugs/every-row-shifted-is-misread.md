# A table whose every row has an unquoted comma is misread

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** `1,2,500,` and `2,1,500,` under `seq,bytes,error` gave `bytes` a mean of 1.5.

**Cause.** [The check for shifted rows](unquoted-comma-shifts-measure.md) needs a row that differs. These bytes are also a sound table whose rows end with a comma.

**Fix.** Such a table is refused if its cells allow both readings. Either the same two cells of every wide row could be one number with a thousands separator, or a number other than 0 ends a row under a heading such as `error` or `note`. The first column is taken for a key or a time, so `1,512,` is read. Scenarios up to format 9 only warn.

Refusing every table whose rows end with a comma would break those that 0.5.0 reads rightly. So would refusing any two whole numbers side by side, as a possible decimal comma. `1,10,5,` under `seq,ms,bytes` is therefore read as its header says: three values under three headings.

**Test.** `RecordedLog.ACommaTooManyInEveryRowIsRefusedOnlyIfItMaySplitANumber` and `Measures.AnUnquotedSeparatorShiftsNoMean`.
