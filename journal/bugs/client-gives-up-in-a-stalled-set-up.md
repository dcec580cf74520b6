# The client gave up on hosts that stalled in the set-up

**Who found it.** A model, reading the project's documents.

**How it showed.** Every host stood still for 9 s while a run was set up, or for 11 s in its rehearsal. `skein run` exited with 1, though a run outlasts any stall of all its hosts.

**Cause.** The client waited for good only for a run's only host, and only at the last step.

**Fix.** At the reservation, at the start and after a failed rehearsal, it waits while none of the run's hosts answers and some machine still takes calls. A sweep on a cluster still turns to its other hosts.

One host of several that is silent for over `host_timeout` is lost, as during a run. In the rehearsal the run goes on without it, and after that it does not start.

**Test.** `test_a_stall_of_every_host_in_the_set_up_may_outlast_the_timeout` and `test_the_client_waits_for_hosts_that_all_stall_in_the_rehearsal`.
