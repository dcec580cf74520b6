# A host that moved between two clusters took each one's removals to the other

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** Two clusters had the same keys, and each had removed its copy of the other's run. A host was moved from the second file to the first, which was brought up first. Both runs were deleted, and the second cluster's hosts were stopped.

**Cause.** The hosts in a joining host's file were taken for former hosts of this cluster. They also went on repairing from it.

**Fix.** They are not. `up` refuses to add a running host whose file has hosts that this cluster lacks, and says to take it out of that file first.

**Test.** `test_a_host_must_leave_one_cluster_before_it_joins_another`.
