# A dropped host deleted a run that had been restored

**Found by** a model, in a check of the promises.

**How it showed.** A run was removed by mistake, and restored onto new disks without h2. h2 then started with its former file, and the run was deleted everywhere.

**Cause.** Repair gave its tombstone to every host of its own file. `cluster up` would also have had it taken over.

**Fix.** Hosts tell each other the places in their files. Repair gives a tombstone only to a peer whose file has this host at this place. Any other that has it in its file fetches that itself. `up` takes over no tombstone from a host that it had given up.

**Tests.** `test_a_dropped_host_does_not_remove_a_run_that_was_restored_onto_new_disks`.

**Cost.** Where files spell addresses differently, a host that missed a removal may learn of it only at its own next survey, within 5 minutes.
