# `skip` left out the lines that had no timeout

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** With `skip = "timeout"` and a setting `"timeout": 5` in each line, the mean was 100 for 40.

**Cause.** A first fix for [inner keys](skip-misses-nested-key-in-line.md) passed over a key with a number only if the line's samples had that text too. So the samples chose which lines counted, which is a bias. No release had this.

**Fix.** That rule is undone. Whether a line is skipped never depends on the rows within it. So a label in a record of another list, or an inner key with a number, again skips no line, and the test lost those two cases.

**Test.** `Measures.ALinesSamplesNeverDecideWhetherItIsSkipped`, in `tests/unit/tools/sweep/measures_test.cc`.
