# A run on one host of a cluster had no mirror

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** The host was lost with its disk, and no row or output was left. Every run of a sweep was like that.

**Cause.** Mirrors travelled over the run's mesh, which has only the run's hosts.

**Fix.** A holder may be any host of the cluster. One outside the run gets the same messages over a connection of its own. Making it a member of the mesh was rejected: its loss would then have degraded a run in which it had no work.

**Cost.** Such a run now sends its records and output to two other hosts, which write them to disk until the run is saved.

**Test.** `test_a_mirror_is_on_another_machine_whichever_hosts_the_run_has`, in `tests/system/test_copies_by_disk.py`.

`test_a_run_that_lost_its_only_host_keeps_its_place` and `test_rm_last_spares_the_run_before_one_whose_host_was_replaced` are about a run with no records left, and got one by this bug. They now delete its mirrors too.
