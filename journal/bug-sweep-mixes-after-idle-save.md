# A file that was saved unchanged passed for a sweep's output

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A settings file was saved with the same content during the first run, and edited later. The resumed sweep averaged both versions, with status 0.

**Cause.** A write that changed nothing counted as a change, so the file seemed to change in every run.

**Fix.** Such a file stays watched until a run really changes it. If later runs leave another version alone, the runs that had the first are done again.

**Test.** `test_a_file_that_every_run_so_far_has_only_touched_is_watched` and `test_a_run_that_touched_a_file_is_done_again_if_later_runs_had_another` in `tests/system/test_sweep_inputs.py`.

**Cost.** A sweep is refused if the user removes a file that each run rewrote unchanged, and that no command redirects to.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
