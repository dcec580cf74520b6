# Hosts agreed to restart at an address that they lacked

**Found by** a model, in a check of the operator's tools.

**How it showed.** `listen` was edited during a run. `up` exited 0, and every host exited after the run.

**Cause.** The address was tried only at the restart.

**Fix.** A host binds it once before it agrees, and `up` gives the reason and exits 5.

**Tests.** `test_a_busy_host_does_not_agree_to_restart_at_an_address_that_it_lacks`.

**Cost.** None.
