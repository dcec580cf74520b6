# A dead host that an endpoint named read as bad input

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A host that an endpoint named died in the rehearsal, and `skein run` exited with 2 in place of 1. A sweep that waited in vain for such a host gave 2 in place of 5.

**Cause.** The client left the host out. The others saw only a name that was not among them, and refused the scenario.

**Fix.** If the hosts refuse a scenario that names an absent host of the cluster, the client reports that host as out of reach.

**Test.** `test_the_death_of_a_named_host_in_the_rehearsal_is_not_bad_input`. A sweep starts its runs by the same code, but waits for 3 min, so it has no test of its own.
