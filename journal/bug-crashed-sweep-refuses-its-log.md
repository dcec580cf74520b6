# A sweep that was killed refused its own log

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** After SIGKILL or SIGHUP, the same command said that `errors.log` had changed. The killed run had added to it.

**Cause.** Only the end of a run marked a file as written, and a killed sweep never gets there.

**Fix.** A run's notes have each file's size. A run with no noted end is compared with the files as they are now, by the usual rules.

**Test.** `test_a_log_that_only_an_interrupted_run_wrote_is_output` in `tests/system/test_sweep_programs.py`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
