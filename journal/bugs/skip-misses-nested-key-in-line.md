# `skip` missed an inner key of a line that has rows

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** `{"meta": {"aborted": "timeout"}, "rtt": [900]}` was averaged in: 455 for 10.

**Cause.** Below such a line's own keys, [the rule](skip-ignores-key-of-outer-row.md) counted only keys that are true.

**Fix.** A key with a text counts too. One with a number does not, since it may be a total or a setting, and the manual says so. [A wider rule](skip-drops-the-healthy-lines.md) was tried, and was worse.

**Test.** `Measures.SkipTakesALineAlikeWhateverElseItsFileHas`, in `tests/unit/tools/sweep/measures_test.cc`.
