# `fetch` took a run that was being removed for a damaged one

**Found by** a model's reading of the code.

**How it showed.** `skein rm` came after `fetch` had found the run, and before it had read it. `fetch` exited 1 with "no sound copy is within reach", and advised trying again.

**Cause.** Only the first look at a run allowed for its removal.

**Fix.** When finding a result or reading an object fails, the archive looks again. If the run has been removed, `fetch` says that there is no such run and exits 2, as it would a moment later.

**Test.** `test_partial_answers.py::test_fetching_a_run_that_is_removed_meanwhile_says_that_there_is_none` and `ArchiveTest.ARemovedRunIsGone`.

**Cost.** One more survey of the hosts after a failure.
