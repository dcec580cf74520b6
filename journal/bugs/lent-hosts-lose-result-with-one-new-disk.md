# Lent hosts lost their result if one came back with a new disk

**Found by** a model, in an independent check of [the fix for hosts that were lent](lent-hosts-lose-their-result-on-return.md), which had left it.

**How it showed.** Two lent hosts returned to a cluster that had removed its own copy of their run. One had lost its disk, and the other's copy was deleted.

**Cause.** A host was seen to arrive only if its disk named some kin.

**Fix.** A joining host always says so.

**Test.** `test_hosts_that_were_lent_one_after_the_other_bring_their_result_back`.
