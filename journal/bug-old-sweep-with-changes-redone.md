# An upgrade redid every run that had had a live change

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A finished sweep of the steering example was done again after the upgrade.

**Cause.** An earlier release's run is recognised by its result's scenario, which has the run's changes appended.

**Fix.** They are cut off first. Every release has put the same line before them.

**Test.** `test_a_run_with_live_changes_is_kept_under_another_releases_name` in `tests/system/test_sweep_truth.py`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
