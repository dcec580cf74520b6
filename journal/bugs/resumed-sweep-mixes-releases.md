# A resumed sweep compared arms of two releases

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** It warned, and exited 0.

**Cause.** Runs of an earlier release were kept by design, unless `--redo` was given.

**Fix.** They move to `runs/attempts/`, and are done again. The code that found their present names and read their notes is deleted, with its tests. The first resume after an upgrade costs the whole sweep's time.

**Test.** `test_the_runs_of_another_release_are_done_again` and `test_a_sweep_of_release_0_2_0_is_done_again_beside_its_runs`, in `tests/system/test_sweep.py`. They replace two that asked for the bug.
