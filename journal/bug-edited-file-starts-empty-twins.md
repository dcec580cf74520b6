# An edit that sent hosts to each other's machines started them empty

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** The addresses in a cluster file were traded by hand, and the keys kept. Over ssh, `cluster up` exited 0, and no run was listed.

**Cause.** The edited file replaced the earlier one on each machine, so [there was nothing to carry over from](bug-swapped-addresses-start-empty.md).

**Fix.** A host is refused on a machine that is new to it and has the unused runs of a host with another address. The message says how to go on.

**Failed try.** At first only a host with a note of its folder was refused, lest a host that is added on a shared home take its neighbours' folders for unused. The same check found that clusters which 0.3.1 had started have no such notes. A host now waits 5 s to see whether the other folder is taken up.

**Test.** `test_over_ssh_an_edit_that_sends_hosts_to_each_others_machines_is_refused` in `tests/system/test_new_cluster_file.py`.
