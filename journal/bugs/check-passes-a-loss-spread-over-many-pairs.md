# The check passed a loss that was spread over many pairs

**Found by** a model, in a check of the exact check's first version.

**How it showed.** With a lead, 100 endpoints lost nothing where the exact model lost 4%, under `valid`.

**Cause.** Chance may explain nine packets of each pair's, and nothing judged their sum.

**Fix.** The loss of each sender's, each receiver's and all pairs together is judged by the same rule.

**Test.** `test_a_loss_that_is_spread_over_many_pairs_is_judged_as_their_sum`.
