# Python's `replay()` gave no warning of a difference

**Found by.** A model, reading the code.

**How it showed.** The manual promises a `SkeinWarning` for any exit status but 0.

**Cause.** `Result.replay` never looked at the status.

**Fix.** It warns.

**Test.** `test_a_replay_that_differs_warns`, in `tests/system/test_python_package.py`.
