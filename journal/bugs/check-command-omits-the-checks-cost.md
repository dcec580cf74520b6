# `skein check` did not give the exact check's cost

**Found by** a model, in a check of the exact check's first version.

**How it showed.** The manual said that it did.

**Cause.** It was not written yet.

**Fix.** It gives the time, and `fit.exact_check_s`.

**Test.** `test_check_foresees_the_exact_check_by_the_whole_load`.
