# A stall in the set-up ended a run of several hosts

**Who found it.** A run of the tests under load.

**How it showed.** A host that was silent for 7 s while a run was being set up made the client give up, whatever `host_timeout` was.

**Cause.** Unless the run had only one host, the client gave each a fixed time.

**Fix.** It waits for the scenario's `host_timeout`, as the other hosts do.

**Test.** `test_the_client_waits_for_one_host_of_two_that_stalls_in_the_set_up`.
