# A copy of a sweep's runs forgot which files they had

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With only `runs/` copied to a new folder, a sweep kept those runs after their settings file had changed, and added new ones to the same mean.

**Cause.** The notes of files were in `.pending/`, and a run without notes is taken for one of 0.3.0.

**Fix.** [Each result holds its own notes](bug-stopped-redo-revives-spoiled-run.md).

**Test.** `test_a_copy_of_the_runs_alone_knows_their_files` in `tests/system/test_sweep_inputs.py`.

**Cost.** None. A sweep of 0.3.1 must be resumed once before its `runs/` alone has them.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
