# `skip` missed an inner key of a line that has rows

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** `{"meta": {"aborted": "timeout"}, "rtt": [900]}` was averaged in: 455 for 10.

**Cause.** [Three](skip-keeps-total-line.md) [earlier](skip-drops-whole-json-lines.md) [rules](skip-ignores-key-of-outer-row.md) went by how deep the key was. Depth was the wrong guess.

**Fix.** A row is searched whole, but for what is like its own rows. A key with a number is passed over only if those rows have that text too, and records in lists only if those rows are records or have that key.

**Test.** `Measures.SkipTakesALineAlikeWhateverElseItsFileHas`, in `tests/unit/tools/sweep/measures_test.cc`.
