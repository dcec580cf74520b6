# A sweep took a log for a program

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files). It came with [the check for changed programs](bug-sweep-reuses-stale-runs.md), and was in no release.

**How it showed.** A command appended to `errors.log`, and one run wrote nothing. Once another run had written, every later one was refused.

**Cause.** A file was output only if every run had written to it.

**Fix.** One run's writing is enough, unless the file is executable or named like a script.

**Test.** `test_a_log_that_only_some_runs_write_is_no_program` in `tests/system/test_sweep_truth.py`.

**Cost.** A file of settings that is edited during a run is taken for output.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
