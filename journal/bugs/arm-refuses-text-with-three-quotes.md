# An arm refused a list whose text had three apostrophes

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** A Python snippet in an arm's `apps` gave a message about TOML.

**Cause.** toml++ wrote the text as a literal string, which cannot hold them.

**Fix.** Lists and tables are written with basic strings, as lone texts already were.

**Test.** `test_an_arm_keeps_any_text_within_a_list`, in `tests/system/test_arms_and_checks.py`.
