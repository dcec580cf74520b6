# A sweep missed a changed file that was named behind braces

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With `cat in_{1..3}` or `for n in {1..3}; do cat in_$n; done`, an edit to `in_2` passed, and one mean mixed both versions.

**Cause.** [Only a loop's list](bug-sweep-misses-file-in-continued-loop.md) was expanded, and only by its first `{a,b}`.

**Fix.** Every word is expanded as bash would: lists, ranges with steps and leading zeros, and braces within or after braces.

**Test.** `test_a_file_named_by_a_range_is_seen` and `test_a_changed_program_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None. A word gives at most 1,024 names, so [the rest are not seen](bug-sweep-misses-computed-name.md).

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
