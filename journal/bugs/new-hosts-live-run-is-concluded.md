# Hosts that had yet to hear of a new one concluded its run

**Found by** a model, in a check of the operator's tools.

**How it showed.** While an edit of the cluster file was unfinished, a healthy run on the new host was saved as `incomplete`.

**Cause.** As for [a replaced machine](dropped-host-cuts-live-runs-short.md).

**Fix.** [A run's own hosts](../a-runs-own-hosts.md) are asked, and one that is silent is ruled out only by a later file.

**Tests.** `test_hosts_that_have_yet_to_hear_of_a_new_one_leave_its_run_alone`, and the simulator's `edits`.

**Cost.** None.
