# `check` missed the worst pair

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** It named a pair that never talks, and said that lumps add less elsewhere, which was false.

**Cause.** It surveyed the first 256 pairs, in the endpoints' order.

**Fix.** It surveys the pairs that talk first, names the worst of those, and claims nothing of pairs that it has not surveyed.

**Test.** `test_check_surveys_the_pairs_that_talk_first`.
