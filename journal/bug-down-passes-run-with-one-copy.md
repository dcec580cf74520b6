# `cluster down` said nothing of a run that had one copy

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two of three disks filled, and the run ended `not saved`. A later `cluster down`, with every host answering, exited 0.

**Cause.** An earlier run's want of copies was always excused, since they might be on hosts that are off.

**Fix.** It is excused only if some host is off. Every stored run is looked at, not only each host's last.

**Test.** `test_a_run_that_full_disks_left_with_one_copy_is_named` in `tests/system/test_cluster_down.py`.
