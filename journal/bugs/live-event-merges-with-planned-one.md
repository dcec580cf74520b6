# Rounding could merge a live event with a planned one

**Found by.** A model, in a second independent attempt to break the fixes of 0.5.1.

**How it showed.** A live rate that started 80 ms after a planned one ended was accepted, and the gap vanished. After a live one it was refused.

**Cause.** [The check](live-change-rounded-into-another.md) took planned events from the resolved scenario, where their times are already rounded.

**Fix.** What hosts are sent beside the scenario also says how far each event was moved. A result leaves that out, since its changes are settled.

**Not chosen.** To refuse every live time in the same epoch as a planned one would also refuse events that are meant to touch. New keys in `scenario.toml` would give each event two pairs of times.

**Test.** `tests/system/test_live_rounding.py`.
