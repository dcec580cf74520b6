# `cluster down` could not save a run on hosts that were due to restart

**Found by** a model, in a check of the operator's tools.

**How it showed.** After the hosts' order was edited during a deserted run, `down` exited 5 though every host answered.

**Cause.** A host that was due to restart wrote no result, whatever the edit.

**Fix.** It holds back only if the next file has a host that its present one lacks. That host then writes the result.

**Tests.** `test_down_saves_a_deserted_run_of_hosts_that_are_due_to_restart`.

**Cost.** None.
