# A holder that keeps restarting fills the disk of a run's host

**Found by** a model, in an independent check of [making mirrors again](outside-mirrors-never-come-back.md).

**How it showed.** An idle holder was restarted 8 times. The run's host then had 36 MiB of its 40 in use for 4 MB of output, against 9 MiB with no restart. Its application lost output, and the run exited with 6.

**Cause.** Each restart brings a whole new mirror. The holder seals the torn one, and repair copies that to three hosts, the run's own included. Nothing deletes it until the run is removed.

**Fix.** None yet. Two were considered, and neither was built. Repair could pass over a running run's mirrors, but those of a dead host need their copies, and the rest would still be copied after the run. Deleting a superseded mirror needs proof that another has all that it had, and a way to remove one object from every host.

**Test.** `tests/open_bugs/test_superseded_mirrors.py`.
