# The manual gave a wrong default format, and wrong releases for two columns

**Found by** an independent check run by a model (its `core` part).

**How it showed.** It gave 4 as the default `format`, which is 5, and said that results of 0.3.1 have `drop_rule` and endpoints' rows in `buckets.csv`.

**Cause.** The lines were not revised when the format rose, or named the wrong release.

**Fix.** They are corrected.

**Test.** `test_the_manual_gives_the_format_that_results_state` in `tests/system/test_manual.py`.
