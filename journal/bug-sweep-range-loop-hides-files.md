# A long loop hid the files that later loops named

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** After `for try in {1..100}`, only three of the nine files that two nested loops named were watched.

**Cause.** With [the fix for braces](bug-sweep-misses-file-behind-braces.md), which no release had, the range took 100 of a command's 256 turns.

**Fix.** A command is also read with each range as one turn.

**Test.** `test_a_file_named_by_a_range_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
