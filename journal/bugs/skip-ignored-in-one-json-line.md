# `skip` did not apply to a file's only JSON line

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** A run that wrote only its aborted line got that line's mean, 900, with exit status 0.

**Cause.** A file was JSON Lines only if it had several values.

**Fix.** A file named `.jsonl` or `.ndjson` is always lines. Any other lone value is skipped only for a plain label of its own: a text, or a key that is true.

**Test.** `Measures.SkipTakesALineAlikeWhateverElseItsFileHas`, in `tests/unit/tools/sweep/measures_test.cc`.
