# A holder that keeps restarting fills the disk of a run's host

**Found by** a model, in an independent check of [making mirrors again](outside-mirrors-never-come-back.md).

**How it showed.** An idle holder was restarted 8 times. The run's host then had 36 MiB of its 40 in use for 4 MB of output, against 9 MiB with no restart. Its application lost output, and the run exited with 6.

**Cause.** Each restart brings a whole new mirror. The holder seals the torn one, and repair copies that to three hosts, the run's own included. Nothing deletes it until the run is removed.

**Fix.** A mirror gets no copies while its run goes on. A holder that is sent a new mirror deletes each sealed one that another on its own disk supersedes, and all of them once the original is saved. [Superseded mirrors](../superseded-mirrors.md) has the options.

**Cost.** Until the run ends, a dead host's records are on its own disk and its two holders', and no further ones. A holder reads its sealed mirrors of a host once for each new one.

**Test.** `test_superseded_mirrors_do_not_pile_up` in `tests/system/test_lost_holders.py`, and `SupersededMirrors.*`.
