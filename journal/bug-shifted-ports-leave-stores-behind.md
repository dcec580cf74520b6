# A new cluster file with shifted ports left stores behind

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** Two hosts on each machine went from ports 7420 and 7421 to 7421 and 7422. The first took the second's folder, the second started empty, and `cluster up` exited 0.

**Cause.** A host whose namesake's folder went to another, by its port, was given none.

**Fix.** It takes the folder that the other host has left, and so on down the chain. Each host works this out alone, and all agree.

**Test.** `test_over_ssh_no_folder_is_left_behind_when_ports_shift` in `tests/system/test_new_cluster_file.py`.
