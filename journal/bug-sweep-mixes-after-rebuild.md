# A sweep stopped watching a program that was rebuilt

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The user ran `make clean; make` during a sweep with two jobs. Runs of both programs counted, and `--redo` ended with status 0.

**Cause.** While another run was under way, any absent file passed for one that runs make and remove. The run that began without the program then seemed to have made it, so it was output for good.

**Fix.** No run starts without a file that every finished run had. A program that was there when the sweep began, and comes back during a run, spoils that run.

**Test.** `test_a_program_that_is_rebuilt_between_runs_side_by_side_stays_watched` in `tests/system/test_sweep_inputs.py`.

**Cost.** Runs that come due during a rebuild fail, as they did with one job, and need a resume.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
