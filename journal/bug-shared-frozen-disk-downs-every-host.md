# A frozen disk that all hosts shared put every host down

**Found by** a model's reading of the code.

**How it showed.** Three hosts had their data on one volume, which hung for 30 s over a run's end. Nothing was lost, yet the result was `degraded`, with all three down.

**Cause.** A host that [its disk holds up](bug-frozen-disk-hangs-the-run.md) leaves the run so that the others can go on. It did not ask whether any could.

**Fix.** Hosts tell each other when their disks stall and answer again. One leaves only if some peer's disk has been sound for the last 3 s of its own stall. Otherwise it waits, and names the disk to clients. The hosts make the result once the disk answers.

**Test.** `test_hosts_whose_one_disk_hangs_over_a_runs_end_wait_for_it_together` in `tests/system/test_frozen_disk.py`.

**Cost.** A new message between hosts (protocol 7). A host whose disk alone hangs leaves up to 3 s later.
