# `cluster up` as another ssh user started empty twins

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A cluster was brought up with `--ssh 'ssh -l alice'`, and later without. That exited 0, and no run was listed.

**Cause.** The data folder was noted only for hosts that `up` had not started. Over ssh it lies in the user's home, so it does not follow from the cluster file either.

**Fix.** It is noted for every host that is not on loopback, and `up` refuses to start one elsewhere. A cluster on one machine keeps no such note, since its folder may be copied whole.

**Test.** `test_over_ssh_another_user_starts_no_empty_twin` in `tests/system/test_new_cluster_file.py`.
