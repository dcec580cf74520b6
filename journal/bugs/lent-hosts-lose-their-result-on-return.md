# Hosts that were lent in two steps lost their result on their return

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md).

**How it showed.** The lender removed its copy between the two steps. When `up` added both hosts again, the run was deleted.

**Cause.** The second host was in the roll, so both seemed to have been with the cluster that made the removal.

**Fix.** Hosts that arrive together do not count as each other's kin, and a withdrawn tombstone is looked at first. That still lost the run in 4 tries of 7, when one host surveyed before the other had started. So a host that has not answered is nobody's kin either.

**Test.** `test_hosts_that_were_lent_one_after_the_other_bring_their_result_back`, and `Removals.ReachAnArrivingHostOnlyThroughKinThatIsSeenToHaveStayed`.
