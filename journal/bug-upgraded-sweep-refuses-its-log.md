# After an upgrade, a killed sweep was refused for its own log

**Found by** a model's reading of the code, which then repeated with release 0.3.1.

**How it showed.** A sweep of 0.3.1 was killed in the first run that added to `errors.log`. That release resumed it, but the new one said that the file had changed.

**Cause.** A run's name covers its scenario's format, so the killed try's notes were under a name that nothing looked for.

**Fix.** The notes of every try that 0.3.1 left are read, for files that are named like a log or redirected to.

**Test.** `test_a_log_that_only_an_earlier_releases_killed_try_wrote_is_output` in `tests/system/test_sweep_inputs.py`.

**Cost.** None.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
