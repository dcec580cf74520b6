# Python's `stop()` cut the check short

**Found by** a model, in a check of the exact check's first version.

**How it showed.** A run that had ended by itself was left `unchecked` by `stop()`, or by the end of a `with` block.

**Cause.** Both always sent an interrupt.

**Fix.** Once the check has begun they wait for it, unless an exception ends the block.

**Test.** `test_stopping_a_run_that_is_being_checked_waits_for_the_check`.
