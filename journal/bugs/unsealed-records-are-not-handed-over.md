# Hosts with a read-only disk could not hand over a run's records

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The disk of all of a run's hosts turned read-only during it. `cluster up` [would not replace them](takeover-leaves-read-only-records-behind.md) until the disk was writable or the run removed, though the records could be read.

**Cause.** Streams that cannot be sealed are no objects.

**Fix.** A host that leaves sends each such stream to the hosts that stay, as the object that sealing would make of it. The wrong guess had been that a `cut-N` must be sealed on its own disk. Its host can tell by reading alone whether the file is the original.

**Test.** `test_a_host_that_was_not_in_an_unsealed_run_does_not_pass_over_it`.
