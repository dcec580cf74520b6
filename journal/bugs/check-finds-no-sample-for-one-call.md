# `check` found no sample for a single call

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** It said that even the least sample was too much, though one fitted six times over once the pair was listed.

**Cause.** It took all 820 pairs of 41 endpoints for talking, and did not say so.

**Fix.** The remedy asks for `background.pairs` when every two endpoints are taken for a pair.

**Test.** `test_check_asks_for_the_pairs_if_it_has_guessed_them_and_finds_no_sample`.
