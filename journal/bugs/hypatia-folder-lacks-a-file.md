# A folder of forwarding state that lacked a file gave other routes

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** It loaded with no warning, and old next hops stayed.

**Cause.** Nothing checked the files' times.

**Fix.** They must start at 0 and come at even steps, as Hypatia writes them. The refusal names the first that is missing. A later file that is named alone is refused too, since it has only changes. A folder that lacks exactly every second file cannot be told from one with a longer step.

The test of Hypatia's published paths made files only where a path changed. It now makes the empty ones too, and asserts the same.

**Test.** `test_forwarding_state_that_lacks_a_step_is_refused`, in `tests/system/test_files_as_meant.py`.
