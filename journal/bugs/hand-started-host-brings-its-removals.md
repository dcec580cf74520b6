# A host that is started by hand brings another cluster's removals

**Who found it.** A model, while fixing [the same for hosts that `up` starts](returning-host-removes-saved-results.md).

**How it showed.** A host served under a second file with the same keys, where its copy of a run was removed. Started by hand under the first file, it removed that run from every disk.

**Cause.** A tombstone names no cluster. Only `up` knows which host is the one that joins.

**Fix.** Three versions of the fix in `up` each left a way open. The wrong guess was that a cluster needs an identity which survives edits, copies and renames of its file. A tombstone now [names the hosts that it was meant for](../whose-removal.md), and counts only while no other has the run.

**Test.** `test_a_host_that_returns_by_hand_removes_no_result`, and the two after it, in `tests/system/test_returning_hosts.py`.
