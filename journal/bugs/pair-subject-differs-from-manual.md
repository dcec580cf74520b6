# The manual gave a pair's subject with another arrow than the tables

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** A query for `home -> far` found nothing.

**Cause.** The manual showed the spelling that checks accept.

**Fix.** The manual shows `→`. Changing the tables would have broken every script that works, the shipped study of transports among them.

**Test.** `test_the_manual_gives_a_pairs_subject_as_the_tables_do`, in `tests/system/test_sweep_truth.py`.
