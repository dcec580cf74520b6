# Each retry of a failed `rm last` removed one more run

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** One host's disk was read-only. Three commands exited 5, and three runs were gone.

**Cause.** `rm last` guarded against silent hosts, but not against one that answers and takes no tombstone.

**Fix.** It refuses while any removal has yet to reach every host.

**Test.** `test_rm_last_takes_no_second_run_while_a_disk_refuses_the_first_removal`, in `tests/system/test_failing_disk.py`.
