# A removed run can come back with a host that was out of the cluster

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** `up` added a dropped host again, and a run that had been removed meanwhile was listed as saved. It took one of these: the host had been dropped under 0.5.0, every other host had been replaced, or the file or the keys were new. The same came of an old disk, or of a missed `rm`, after every address had been edited.

**Cause.** Nothing on that host's disk ties it to the tombstone's roll, so its copy is taken for another cluster's.

**The first account** was that no fix is safe. Having every joining host obey was tried, and [deleted saved results](rejoined-halves-destroy-each-others-runs.md). A second model checked that, by looking for two histories that leave the same bytes and need opposite answers.

| the host that returns | finding |
|---|---|
| Handed over when it was dropped, and has not served since | The argument fails, and this was the open test's case. `store/heirs` already records just that. Whichever cluster it left has its own copies, so it does not matter whose tombstone it meets |
| Was down when it was dropped, and none of the hosts that it knew is left | It holds. Let h0 and h1 save a run, and h1 go down. h0 is replaced by h2, which removes the run, and h1 is added. Or h0 is lent to a second cluster, where the same happens, and the first, which is now h1 alone, is merged into it. The disks are the same, and in the second history h1 has the only copy of a result that its cluster never removed |
| Was dropped under 0.5.0 | It holds: that release noted no hand-over, so this is the row above |
| Has an old disk, and every address has changed | It holds: the disk is the same as that of a second cluster made from a copy |

A roll with its hosts' forebears would only choose the first of the two histories, and delete in the second.

**Fix.** A host that `up` adds, and that has handed over and not served since, obeys every tombstone of the cluster. The other rows are a limit of the design: the run is kept, and a second `rm` removes it.

**Cost.** If all its heirs have since lost their disks, and the host is added to another cluster that has removed the run, its leftover is no longer there to be rescued.

**Tests.** `test_a_run_stays_removed_though_every_host_was_replaced_while_one_was_out`, `test_a_host_that_handed_nothing_over_keeps_its_result_from_strangers` and `removals_test.cc`. The simulator has no edits of the cluster file, so it does not cover this rule.
