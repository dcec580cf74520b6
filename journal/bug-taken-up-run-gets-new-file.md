# A run that outlived its sweep counted as having had a newer file

**Found by** a model's reading of the code, which then repeated.

**How it showed.** A sweep on a cluster was killed in its first run, and the user then made a settings file that the command reads. The resumed sweep took that run up, did the next with the file, and averaged both with status 0.

**Cause.** Before a run was taken up, only the files that it began with were compared. One that had appeared was then noted as the run's own.

**Fix.** Such a run is done again, unless the new file is known to be output, is redirected to, or is named like a log.

**Test.** `test_a_run_that_outlived_its_sweep_is_done_again_if_a_file_has_appeared` in `tests/system/test_sweep_inputs.py`.

**Cost.** A first run that made a named file itself, outside `$SKEIN_OUT`, is done twice after a kill.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
