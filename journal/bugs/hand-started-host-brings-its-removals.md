# A host that is started by hand brings another cluster's removals

**Who found it.** A model, while fixing [the same for hosts that `up` starts](returning-host-removes-saved-results.md).

**How it showed.** A host served under a second file with the same keys, where its copy of a run was removed. Started by hand under the first file, it removed that run from every disk.

**Cause.** A tombstone names no cluster. Only `up` knows which host is the one that joins.

**Fix.** None yet. Three versions of the fix in `up` each left a way open. A whole fix needs an identity for a cluster that survives edits, copies and renames of its file, and a store layout whose tombstones carry it.

**Test.** `test_a_host_that_returns_by_hand_removes_no_result`, which is expected to fail.
