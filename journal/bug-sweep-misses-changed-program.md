# A sweep still mixed two programs' runs

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files).

**How it showed.** An edit went unseen if the command was `cd sub && sh app.sh` or `sh $PWD/app.sh`, or if it was made during the first run.

**Cause.** Words were looked up only as written, in the working folder. A file that had changed during every run so far was taken for output.

**Fix.** They are also looked up after each `cd`, with `$PWD`, `$HOME` and `~` filled in. A script or an executable is never output.

**Test.** `test_a_program_that_changes_during_a_sweep_gets_no_run` in `tests/system/test_sweep_truth.py`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
