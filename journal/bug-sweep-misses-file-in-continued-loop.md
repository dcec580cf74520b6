# A sweep missed a changed file that a loop's second line named

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** If the list of a `for` loop went on after a backslash, or was bash's `{a,b}`, an edit to `b.sh` passed and one mean mixed both versions.

**Cause.** The list ended at the first newline, escaped or not, and braces were plain letters.

**Fix.** Continued lines are joined before a script is read, and a word of a loop's list stands for each choice in its first braces.

**Test.** `test_a_changed_program_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None. Ranges such as `{1..3}` [came later](bug-sweep-misses-file-behind-braces.md).

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
