# `rm` stopped at an unknown id, and `rm ID last` could take two runs

**Found by** a model, in an independent check of the operator's tools. The second fault was found while fixing the first.

**How it showed.** `rm A unknown B` removed A, and said nothing of B. If A was the last run, `rm A last` removed the one before it too.

**Cause.** Only a removal that missed a host let the loop go on. And `last` was looked up in its turn, after the removals before it.

**Fix.** `rm` tries every run, names each failure, and exits with the highest of their statuses. It takes `last` first, and once.

**Test.** `test_rm_goes_on_past_an_id_that_is_unknown` and `test_last_is_the_run_that_was_last_when_rm_began` in `tests/system/test_removals.py`.
