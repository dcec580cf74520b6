# A sweep kept the run during which a program was edited

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The next run was refused, with "put it back". After that the sweep counted the run that had used the edited program: scores of 1, 100 and 1.

**Cause.** A run was judged by the files as it began.

**Fix.** A run during which an input changed is left out of the tables, and done again when the sweep is resumed. Until then the sweep exits with 5.

**Test.** `test_a_run_during_which_a_file_changed_is_done_again` in `tests/system/test_sweep_inputs.py`. `test_a_program_that_changes_during_a_sweep_gets_no_run` had required that such a run be counted, and now requires that it is not.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
