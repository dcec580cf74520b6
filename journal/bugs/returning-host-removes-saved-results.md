# A host that came back removed the cluster's saved results

**Who found it.** A model, in an independent check of the operator's tools on the way to 0.5.1.

**How it showed.** Three hosts left the cluster file and served under another, where their leftover copy of a run was removed. Once they were put back, the run was gone from every disk, and `up` exited 0.

**Cause.** A tombstone does not say which cluster made it, and repair spreads every one.

**Fix.** A host that `up` adds to a cluster forgets its tombstones before it starts, and gets the cluster's from the others. If it is running under another file, it is stopped before any host is started. The note of hosts has it as `joining` until an `up` succeeds, so a failed try changes nothing. The first version went by the names in the note. A second check broke it with a machine that came back in its stand-in's name, and with a renamed file. It now goes by addresses, and asks the running hosts too.

That too left ways open. A tombstone now [names its hosts](../whose-removal.md) as well.

**Test.** `test_what_lent_hosts_removed_is_not_removed_when_they_return`.
