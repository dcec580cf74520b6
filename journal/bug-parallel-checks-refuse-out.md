# Checks that ran side by side refused each other's `--out`

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** Of four `skein check --out results/day/X` at once, about one in eight said that it could not write there.

**Cause.** [To try the folder](bug-check-passes-unwritable-out.md), each made it and removed it again, with the parent that the others were using.

**Fix.** What is missing is made inside a temporary folder, in the nearest one that exists.

**Test.** `test_check_does_not_touch_a_missing_folder_that_another_command_may_be_making` in `tests/system/test_early_refusals.py`.
