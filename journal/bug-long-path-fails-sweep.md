# Output with a very long path made a sweep fail a valid run

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A run with a text file beyond `PATH_MAX` was done three times and called `failed`: "File name too long".

**Cause.** [The fix for such output](bug-long-output-path-is-not-saved.md) missed the call that asks for a measured file's size.

**Fix.** That call uses `ShortPath`. The walk over the output no longer holds a descriptor for each level.

**Test.** `test_a_sweep_measures_it` in `tests/system/test_long_output_paths.py`.

**Cost.** None.
