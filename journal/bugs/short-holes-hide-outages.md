# Holes of under a second hid a log's outages

**Found by.** A model, reading the project's documents.

**How it showed.** A log of pings at 10 ms lacked 0.9 s of rows. The run kept the row before, with only a warning.

**Cause.** Only a single hole of a second was refused.

**Fix.** A steady log must also set `trace_holes` if its holes add up to three steps and a thousandth of the run. The file cannot say whether the link or the logger was down.

**Not chosen.** To refuse every hole would refuse any log with one late row. A table of up to 20 rows without dates may have a row for each change, and then holding is what it means.

**Test.** `RecordedTrace.ALogMustSayWhatItsShortHolesMeanIfTheyAddUp`.
