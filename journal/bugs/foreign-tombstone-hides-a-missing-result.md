# A joining host's tombstone hid that a result was missing

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** The only keeper of a run was swapped, while down, for a lent host that had removed its leftover. `up` exited 0.

**Cause.** Any tombstone excused a noted run, and a joining host kept its own.

**Fix.** It [withdraws them](returning-host-removes-result-of-reinstalled-peers.md) before it starts.

**Test.** `test_a_joining_hosts_removal_excuses_no_missing_result`.
