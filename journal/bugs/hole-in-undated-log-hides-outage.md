# A hole in a log without dates hid an outage

**Found by** a model's reading of the manual.

**How it showed.** A log of pings that counts seconds from 0 lacked rows for 5 s. The run kept the row before, with only a warning.

**Cause.** A long hole was refused only in a dated log, since any other table might have been typed, with a row for each change.

**Fix.** A steady table of over 20 rows counts as a log too, so it must set `trace_holes`. The file cannot say whether the link or the logger was down. Formats before 8 warn.

**What is left.** See [shorter holes](short-holes-hide-outages.md).

**Test.** `RecordedTrace.ALongLogWithoutDatesMustSayWhatItsHoleMeans`.
