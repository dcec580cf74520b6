# A table's comment with commas was read as a failure

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `# probe 1.2, server srv, udp` kept every run from counting, and `# size,1200` took a mean away.

**Cause.** [The first fix](failure-column-not-seen.md) took every line for a row. No release had this.

**Fix.** A comment or a title is a row only if it has every column, and a number. A line above the header is a sample only if its numbers are where the first row's are.

**Test.** `Measures.ATablesCommentsAndSettingsAreNoRows`, in `tests/unit/tools/sweep/measures_test.cc`.
