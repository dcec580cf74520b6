# A list of two numbers was read as one with decimals

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** tshark writes an ICMP error's two lengths as `92,64`, which became 92.64.

**Cause.** Any comma between tabs was a decimal mark.

**Fix.** Unless semicolons part the cells, a comma in a column that also has whole numbers other than 0 is ambiguous. The run has no mean, and the page quotes the cell. A column of nothing but pairs cannot be told from decimals.

**Test.** `Measures.ACommaBesideWholeNumbersMayPartAList`, in `tests/unit/tools/sweep/measures_test.cc`.
