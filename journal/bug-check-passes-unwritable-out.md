# `check` passed an `--out` that `run` refuses

**Found by** a model's reading of the code, which then repeated.

**How it showed.** `skein check --out FILE/result` exited with 0, and `skein run` then with 2.

**Cause.** `check` looked only at a folder that was already there.

**Fix.** It makes the folder as `run` does, and removes what it made.

**Test.** `test_check_refuses_a_folder_that_cannot_be_made_and_leaves_none_behind`.
