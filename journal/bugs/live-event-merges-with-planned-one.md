# Rounding can merge a live event with a planned one

**Found by.** A model, in a second independent attempt to break the fixes of 0.5.1.

**How it showed.** A live rate that starts 80 ms after a planned one ends is accepted, and the gap vanishes. After a live one it is refused.

**Cause.** [The check](live-change-rounded-into-another.md) takes planned events from the scenario, where their times are already rounded. This is from reading the code.

**Fix.** None yet, and none was tried. The scenario would have to keep the times as written.

**Test.** `tests/open_bugs/test_live_rounding.py`.
