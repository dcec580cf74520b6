# Commands failed while hosts restarted themselves

**Found by** a model, in a check of the operator's tools.

**How it showed.** `cluster up` exited 5 in 13 of 27 tries, with "the connection was closed" or "did not answer".

**Cause.** A restart cut the requests under way, and closed the port for a moment.

**Fix.** It waits for the requests under way, and keeps the listening socket, so new calls wait for it.

**Tests.** `test_commands_wait_for_hosts_that_restart_themselves`.

**Cost.** A restart waits for a long `fetch` or check.
