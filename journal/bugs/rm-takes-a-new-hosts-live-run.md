# `rm` removed a run that was under way on a new host

**Found by** a model, in a check of the operator's tools.

**How it showed.** It exited 0, and the run ended as `not saved`.

**Cause.** The host that was asked did not have the run's host in its file.

**Fix.** [A run's own hosts](../a-runs-own-hosts.md) are asked before a removal too.

**Tests.** `test_hosts_that_have_yet_to_hear_of_a_new_one_leave_its_run_alone`, and the simulator's `edits`.

**Cost.** None.
