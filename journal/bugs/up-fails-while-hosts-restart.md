# Commands failed while hosts restarted themselves

**Found by** a model, in a check of the operator's tools.

**How it showed.** `cluster up` exited 5 in 13 of 27 tries, with "the connection was closed" or "did not answer".

**Cause.** A restart cut the requests under way, and closed the port for a moment.

**Fix.** It waits for the requests under way, and keeps the listening socket, so new calls wait for it.

**Tests.** `test_commands_wait_for_hosts_that_restart_themselves`, which was never seen to fail without the fix: the moment is short. A loop of such commands around restarts had `up` fail 4 times of 15 before, and 0 of 15 after.

**Cost.** A restart waits for a long `fetch` or check.
