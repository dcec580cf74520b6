# A trace's first row held from the run's start

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** The rows `5,1` and `7,0` under `time_s,loss` gave an outage of 7 s, not 2 s. The manual says that a link keeps its own setting until a column's first value.

**Cause.** The link's own value stood in only for empty cells above a value, and not for the time above the first row.

**Fix.** It stands in from 0. Scenarios up to format 8 read as before, with a warning. Dated traces count from their first row, and do not change.

**Test.** `RecordedTrace.TheLinkIsItsOwnUntilTheFirstRow`.
