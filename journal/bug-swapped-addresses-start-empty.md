# Machines that traded addresses started empty under a new cluster file

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Three machines got each other's addresses. With a new file, `cluster up` exited 0 with no remark, and `runs` was empty.

**Cause.** A host looked only for the folder of the earlier host at its address, which was on another machine. The folder that was there was left for whichever host had its old address.

**Fix.** A machine is sent only its own hosts' keys, so the keys in a home show whether other machines shared it. A home that none shared is this machine's, and its folders are matched by port, whatever the address and name were.

**Limit.** With one machine in the old file, the keys show nothing. If a new machine has taken its address, the folder is left for that one, in case they share the home.

**Test.** `test_over_ssh_results_stay_with_machines_that_trade_addresses` in `tests/system/test_new_cluster_file.py`.
