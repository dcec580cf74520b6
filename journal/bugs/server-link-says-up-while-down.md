# A server's `/link` said `up` in the last epoch of a `down`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It said so while every packet was still lost.

**Cause.** `view_link` returned for a server before it looked at a `down` that ends within the epoch.

**Fix.** That holds for every kind of link. A server still has no notices of its own.

**Test.** `test_the_api_tells_of_a_down_that_ends_within_an_epoch` in `tests/system/test_rules_of_every_link.py`.
