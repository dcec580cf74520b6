# `cluster up` exited 0 over a damaged copy

**Found by** a model, in a check of the operator's tools.

**How it showed.** One bit of an older result flipped on h0. `up` exited 0, the other two disks were lost, and so was the result.

**Cause.** `up` had been made cheaper. At first it read only the newest 16 MiB. A later fix read all that a host had not read since its start, which still missed rot on a host that had stayed up.

**Fix.** `up` makes every object unread, and waits until each host has read them, with progress. A host in a run reads too, 1 MiB at a time and for a fifth of the time. Waiting for the run's end would have blocked `up` for as long as a run lasts. A hand-over now fails if a host could not be checked.

**Tests.** `test_up_reads_every_copy_from_the_disk_itself`, `test_up_mends_a_copy_during_a_run`, and the simulator's `sweeps`, whose second damage may now be rot. Two tests that asked `up` to read nothing are gone. The simulator took the repair of a file with a damaged seal for a second sending, as seed 110 showed, and now allows that one.

**Cost.** Each `up` takes as long as the largest store takes to read, and five times that during a run.
