# Leaving Python's `with` block hid a bad end

**Found by.** A model, reading the code.

**How it showed.** A run that was `degraded`, not saved or had a failed application gave no warning, unless the script called `wait()` or `stop()`.

**Cause.** `__exit__` waited for the command, and dropped its answer.

**Fix.** It takes the answer as `stop()` does, unless the script has had it, or an exception is on its way.

**Test.** `test_leaving_the_block_tells_of_a_bad_end`, in `tests/system/test_python_package.py`.
