# A stall in the set-up ended a run of several hosts

**Who found it.** A run of the tests under load.

**How it showed.** If all of a run's hosts were silent for 7 s while it was being set up, the client gave up, whatever `host_timeout` was.

**Cause.** Unless the run had only one host, the client gave each a fixed time.

**Fix.** It waits for the scenario's `host_timeout`, as the hosts do for each other.

**Test.** `test_the_client_waits_for_two_hosts_that_stall_in_the_set_up`. The first version paused only one host, and passed without the fix: the client goes on once any host has started.
