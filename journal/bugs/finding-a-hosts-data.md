# `cluster up` guessed which folder or process was a host's

A host's data folder and process were inferred from the cluster file. A new file, address or ssh user then gave the host an empty store or another's, and a process that was exiting passed for one that was up or gone.

Today [data folders carry over](../../docs/cluster.md#a-new-cluster-file) to a new file. `cluster up` refuses a host whose runs are elsewhere, or that two folders fit.

## `cluster up` started empty twins of hosts that systemd had run

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** After `cluster down`, `cluster up` started the hosts over ssh in other, empty folders, and exited 0. Saved runs were "no run". So were the runs saved next, once a reboot had started the units again.

**Cause.** `cluster up` knew nothing of where a host of that name had last kept its data.

**Fix.** `cluster down` and `up` note the data folder of each host that `up` did not start, and so does a host with `--data`. `up` refuses to start a host while that folder still has a store.
Release 0.3.0 left no note, so a host that would start empty also looks in the unit's `/var/lib/skein/NAME`.

**Test.** `test_cluster_changes.py::test_a_host_with_its_data_elsewhere_gets_no_empty_twin`.

## A host that was taken out of the cluster file was still awaited

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `cluster up` said that all was well, but `rm` exited with 5 and named the dropped host.

**Cause.** A host reads the file once, and `cluster up` did not compare a running host's file with its own.

**Fix.** It does, and restarts each idle host that differs. One that is in a run, or was started some other way, is named, and the exit status is 5.

**Test.** `test_cluster_changes.py`: `test_a_host_that_is_taken_out_of_the_file_is_not_awaited` and the next.

## An edit that sent hosts to each other's machines started them empty

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** The addresses in a cluster file were traded by hand, and the keys kept. Over ssh, `cluster up` exited 0, and no run was listed.

**Cause.** The edited file replaced the earlier one on each machine, so [there was nothing to carry over from](#machines-that-traded-addresses-started-empty-under-a-new-cluster-file).

**Fix.** A host is refused on a machine that is new to it and has the unused runs of a host with another address. The message says how to go on.

**Failed try.** At first only a host with a note of its folder was refused, lest a host that is added on a shared home take its neighbours' folders for unused. The same check found that clusters which 0.3.1 had started have no such notes. A host now waits 5 s to see whether the other folder is taken up.

**Test.** `test_over_ssh_an_edit_that_sends_hosts_to_each_others_machines_is_refused` in `tests/system/test_new_cluster_file.py`.

## Over ssh, a new cluster file started every host on an empty folder

**Found by** two independent checks run by a model (the `operator` and `review` parts).

**How it showed.** A new file is the only way to add a host or change keys, and the manual says that data folders carry over. Over ssh `cluster up` exited 0, and `runs` listed nothing.

**Cause.** The file is sent to a folder named for its keys, and data folders are relative to the file.

**Fix.** A host with no data folder looks through the files that were sent before, and moves in the folder of the host that it replaces. That is the one at the same address and port,
or else the one with the same `data` whose file came from the same folder of the client's and is no longer there. The move is one rename under the folder's lock, and the old
file takes it back in the same way. A folder that is in use stops the start.

**Failed tries.** One fixed folder for each host's name would join two clusters that share machines, since both have an `h0`. A link to the old folder would lose the results of a user who
tidies the old cluster away. Matching by `data` whenever both files came from one folder, as on one machine, [joined two clusters](#a-second-cluster-over-ssh-took-the-first-ones-data-folders).

**Test.** `tests/system/test_new_cluster_file.py`: another folder, other ports, other names, a shared home, a folder in use, and a second cluster that must stay apart.

**Cost.** Two clusters that take turns at the same ports now share their stores. Release 0.3.0 did not note where a file came from, so its hosts are matched by address and port alone. A host that passes over a folder of its name says so.

## `cluster down` with an old file killed the new cluster's hosts

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** After a new cluster file was made in the same folder, `cluster down` with the old one killed the hosts in mid-run, said nothing and exited 0.

**Cause.** A host that did not answer was taken to have stalled, and whatever process held its data folder was killed. Two files can name one data folder.

**Fix.** A closed port is told apart from silence. A process is killed only if its port is open and silent, and its command line shows that it was started as that host from
that very file. Any other holder of the folder is left alone and named, with exit status 5.

**Test.** `test_another_files_hosts_are_left_alone` and `test_only_the_file_that_started_a_stalled_host_kills_it` in `tests/system/test_cluster_down.py`.

## `cluster up` as another ssh user started empty twins

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A cluster was brought up with `--ssh 'ssh -l alice'`, and later without. That exited 0, and no run was listed.

**Cause.** The data folder was noted only for hosts that `up` had not started. Over ssh it lies in the user's home, so it does not follow from the cluster file either.

**Fix.** It is noted for every host that is not on loopback, and `up` refuses to start one elsewhere. A cluster on one machine keeps no such note, since its folder may be copied whole.

**Test.** `test_over_ssh_another_user_starts_no_empty_twin` in `tests/system/test_new_cluster_file.py`.

## The systemd unit's private folder barred every other cluster

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Once the unit had run on a machine, an ordinary user's `cluster up` said of any new host that it had its runs in `/var/lib/skein`.

**Cause.** A folder that the user may not look into was taken to hold a store of that name.

**Fix.** The unit's cluster file decides: only a host with the name and port of one in it is barred. With no such file, only a store that can be seen bars a host. The refusal says `may have` where it cannot look, and how to start anyway.

**Test.** `tests/unit/cluster/host/whereabouts_test.cc`.

## A second cluster over ssh took the first one's data folders

**Found by** an independent check run by a model (its part on the store's fixes). It came with [the fix for new cluster files](#over-ssh-a-new-cluster-file-started-every-host-on-an-empty-folder), and was in no release.

**How it showed.** With two cluster files in one folder, for the same machines at other ports, the second could not start beside the first. If the first was down, the second took its stores.

**Cause.** Hosts of one name were taken for one host whenever their files came from one folder.

**Fix.** The client also says whose keys are still in that folder. Such a cluster is another one, and the new host says that it starts empty.

**Test.** `test_over_ssh_a_second_cluster_on_the_same_machines_keeps_to_itself` in `tests/system/test_new_cluster_file.py`.

## A new cluster file with shifted ports left stores behind

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** Two hosts on each machine went from ports 7420 and 7421 to 7421 and 7422. The first took the second's folder, the second started empty, and `cluster up` exited 0.

**Cause.** A host whose namesake's folder went to another, by its port, was given none.

**Fix.** It takes the folder that the other host has left, and so on down the chain. Each host works this out alone, and all agree.

**Test.** `test_over_ssh_no_folder_is_left_behind_when_ports_shift` in `tests/system/test_new_cluster_file.py`.

## Machines that traded addresses started empty under a new cluster file

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Three machines got each other's addresses. With a new file, `cluster up` exited 0 with no remark, and `runs` was empty.

**Cause.** A host looked only for the folder of the earlier host at its address, which was on another machine. The folder that was there was left for whichever host had its old address.

**Fix.** A machine is sent only its own hosts' keys, so the keys in a home show whether other machines shared it. A home that none shared is this machine's, and its folders are matched by port, whatever the address and name were.

**Limit.** With one machine in the old file, the keys show nothing. If a new machine has taken its address, the folder is left for that one, in case they share the home.

**Test.** `test_over_ssh_results_stay_with_machines_that_trade_addresses` in `tests/system/test_new_cluster_file.py`.

## Two clusters that got new keys swapped their stores

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two clusters shared machines, at different ports. Both files were made again as they had been, and `cluster up` exited 0 for each. Each cluster then served the other's results, and had none of its own.

**Cause.** [Carrying over](#over-ssh-a-new-cluster-file-started-every-host-on-an-empty-folder) took the first folder that fitted in any way, from the newest file. A newer file's namesake beat an older file's host at the same address and port.

**Fix.** Every earlier folder is ranked: the same address and port, then the same machine and port, then the same name. Of equals, one whose file had the same name wins. If two still tie, `up` names both and starts no host there.

**Test.** `test_over_ssh_two_clusters_with_new_keys_each_keep_their_own_results` and `test_over_ssh_a_host_that_may_replace_either_of_two_is_refused` in `tests/system/test_new_cluster_file.py`.

## Two `cluster up` at once left the ids of dead processes

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** All hosts ran, but in nine tries of ten a pid file named the process that had lost the race, and in eight a command exited 1.

**Cause.** The id was written before the process had the data folder, and losing that folder to a twin counted as a failure.

**Fix.** The id is written once the process has the folder. If another has it, the host is running, which is what was asked for.

**Test.** `test_several_commands_may_bring_a_cluster_up_at_once` in `tests/system/test_cluster_changes.py`.

## A host that was started just after a kill did not start

**Found by** CI, where `test_a_run_whose_hosts_all_crashed_is_named_while_one_is_away` failed once and so held back 77 fixes.

**How it showed.** `kill -9` of a host, and `cluster up --here` at once, gave "port 15440 is in use: host h0 is already running".

**Cause.** The command waited for the old process's lock on the data folder, and took that for its end. The kernel drops a dying process's locks as it closes its descriptors, but frees the sockets afterwards, with the TUN devices among them. Reading on showed the other half of the kind: before it closes anything, the kernel frees the process's memory. A killed host that kept its lock for over 2 s was taken for running, so `cluster up --here` exited 0 with no host.

**Fix.** A host waits up to 10 s for its port. Whoever asks who has a data folder, in order to start or stop a host, first lets a process with SIGKILL pending exit.

**Test.** `tests/system/test_restart_after_kill.py` holds the port, and holds a killed process at its exit with `ptrace`. The test that failed in CI is unchanged.

**Wrong guess.** The first thought was that the test should wait for its kills. But the command already meant to allow for this, and an operator types the same two commands.

**A second way to the same message** could not be ruled out from the log. Tests that run side by side drew their ports from the same 9,000, so one could take a port while another's host was down. By a rough count that would spoil one whole run in twenty. The tests' clusters now claim ports of their own, outside that range.

**Cost.** A port that another program really has is reported after 10 s, and not at once.

## `cluster up` failed if the ssh user had csh or tcsh

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** It printed `Unmatched '`, and exited 1. Release 0.3.0 started the same host.

**Cause.** The fix for [a new cluster file](#over-ssh-a-new-cluster-file-started-every-host-on-an-empty-folder) put a text of several lines into the remote command, and csh allows no newline in quotes.

**Fix.** Each line is a word of its own. `!` and the backslash, which csh and fish read within quotes, are now escaped outside them.

**Failed try.** The text first went in the archive, from a temporary file. `up` then failed if `TMPDIR` named no folder.

**Test.** `test_over_ssh_any_login_shell_starts_a_host` in `tests/system/test_new_cluster_file.py`. It does not try fish.

## `cluster up` could take an exiting host for a running one

**Found by** `test_hosts_outlive_their_ssh_sessions_on_machines_that_share_a_home`, which failed once on an overloaded machine. Its output was not kept, so this cause comes from reading the code.

**How it showed.** `cluster up`, just after `down`, says that a host "is running, but does not answer".

**Cause.** `down` returns once a host on another machine stops listening. If the process then keeps its data folder for over 2 s, `up` starts nothing, and waits for it to answer.

**Fix.** While nobody listens at the host's port, `up` tries to start it up to three times.

**Test.** `test_cluster_changes.py::test_a_host_that_is_slow_to_exit_is_started_again`.

## An upgrade started empty twins of systemd hosts on loopback

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Hosts of 0.3.0 ran from the unit, with loopback addresses. The new `cluster down` and `up` both exited 0, and no run was listed.

**Cause.** Those hosts leave no note of their folder, and the unit's folder was never looked at for a host on loopback, lest it bar every trial cluster's `h0`.

**Fix.** A host on loopback is barred too, if [the unit's cluster file](#the-systemd-units-private-folder-barred-every-other-cluster) has its name and port.

**Limit.** The check's script gave the unit's command by hand, with no file in `/etc/skein`. Such a host of 0.3.0 still leaves no trace, and must be started by hand again.

**Test.** `tests/unit/cluster/host/whereabouts_test.cc`.
