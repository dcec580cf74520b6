# On a cluster, `last` still passed over a run whose disk had turned read-only

**Who found it.** A model, in an independent check of the operator's tools.

**How it showed.** `fetch last` gave the run before, with status 0, if the host that answered had not been in the last one.

**Cause.** [The earlier fix](last-skips-run-on-read-only-disk.md) looked for unsealed streams only in that host's own store.

**Fix.** Each host's inventory of a run says whether it has any.

**Test.** `test_a_host_that_was_not_in_an_unsealed_run_does_not_pass_over_it`.
