# `cluster down` did not know what was still unsaved

A run is saved after its hosts fall idle, and only its own hosts know of it. `cluster down` took idle hosts for finished work, and its first fixes then waited for runs that had never begun.

Today it [stops and saves every run](../../docs/cluster.md#on-several-machines), waits until the client has its files, and exits 5 if a run could not be saved.

## `cluster down` in a run exited 0 with the run unsaved

**Found by** two independent checks run by a model (the `operator` and `history` parts).

**How it showed.** The run's client printed `not saved` and wrote nothing to `--out`. If the client had died, no host had a result when `down` returned,
so one machine that then stayed off left the run with none.

**Cause.** `down` told the hosts to exit as soon as they were idle. But a run is saved after that, by its client, and the hosts did not know that a client
still needed them.

**Fix.** A client keeps a *hold* on its run's hosts until it has written its files: a connection on which it speaks once a second. `down` first takes a
hold that bars new runs, so that a sweep cannot start another. It stops the runs and waits until no client holds a host. Then it settles each run itself,
has every host repair, and only then ends them. A run that it cannot save is named, with exit status 5.

**Failed tries.** The first design kept the connection that reserves a host open. A host does not read that one during a run, so it could not tell a
suspended client from a slow one, and `down` would have waited for ever or cut a long download short.

**Test.** `tests/system/test_cluster_down.py`: a live client, a dead one, a suspended one, and a sweep.

**Cost.** One more connection from a client to each host, and one message on it a second. A suspended client delays `down` by up to 10 s.

## `cluster down` ended a run that it had not seen, and exited 0

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A run was on one host of three. `down` could not reach that host for its first 7 s, or the host was stalled. `down` printed nothing, and the run was `not saved`.
Nor did it name a run that was waiting for a dead host, once another run had followed.

**Cause.** Only a run's own hosts know of it, and `down` asked once. It then told every host to exit, and a host did so even in a run.

**Fix.** `down` asks again until it hears of no new run. A host that is in a run declines to exit, and is named. Before a stalled host on this machine is killed, `down` reads from its disk which run it was in last, and names that run if it has no result. It also lists the stores, for earlier runs that have records and no result.

**Test.** The last two tests of `test_cluster_down.py`, and `test_a_run_that_ended_with_no_result_is_named` there.

**Cost.** `down` takes about 10 s longer if a host does not answer.

## `cluster down` said nothing of a run that had ended with no result

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed.** A run's client and one of its hosts died, and the run ended. `cluster down` then exited with 0.

**Cause.** It settled only the runs that it had itself stopped or waited for.

**Fix.** It also settles each host's last run, and names one that can have no result yet.

**Test.** `test_a_run_that_ended_with_no_result_is_named` in `tests/system/test_cluster_down.py`.

## `cluster down` stopped another version's hosts before their run was saved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** An operator repeated the new `cluster down` until a run on old hosts had ended. It exited 0, but the run's client said `not saved` and had no files. The run got its result at the next `up`.

**Cause.** Across versions only three messages are shared, and none says that a client is waiting. A host agreed to stop as soon as its run had ended.

**Fix.** A host itself declines to stop while a run's client needs it, whichever version asks.

Hosts of 0.3.1 cannot be made to decline, but their status names the runs whose clients hold them. So `cluster down` reserves such a host, reads the start of its status, and leaves it running if that names a run.

**Limit.** Hosts of 0.3.0 and before do not know of their clients. So the upgrade step is still to let every `skein run` return first. Nothing is lost either way.

**Test.** `test_hosts_of_another_version_are_not_stopped_while_a_client_needs_them` and `test_a_host_of_the_last_release_is_not_stopped_while_a_client_needs_it` in `tests/system/test_cluster_changes.py`. The second has a stand-in for the old host.

**Cost.** The client knows the first five fields of protocol 6's status.

## `cluster down` could not greet the last release's hosts

**Found by** a model that read the greeting's encoder, and then tried the program of 0.4.0.

**How it showed.** The upgrade step exited with 5: "h0 runs skein 0.4.0, and may still be running: ... the connection was closed".

**Cause.** Relays had added two fields to every greeting, and an earlier host hangs up on one that is too long. The tests' stand-in read only the protocol's number, and their other version is this program with another name.

**Fix.** Only a call to a mesh has those fields. This program then stopped hosts of 0.4.0, and 0.4.0 stopped this one's.

**Test.** The stand-in now takes only the exact bytes of the old greeting, so `test_a_host_of_the_last_release_is_not_stopped_while_a_client_needs_it` fails without the fix.

## A run that never began made every `cluster down` exit 5

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](#cluster-down-passed-over-a-run-that-had-no-result) had caused it, and no release had it.

**How it showed.** A host was killed while a run was being set up. Each later `cluster down` said that the run was not saved, and advised restoring the stores.

**Cause.** Such a run leaves its scenario and no records. `down` had begun to name every run with no result.

**Fix.** It passes over a run of which no host has any record, since stopping the hosts can lose nothing of it.

**Test.** `test_a_run_that_never_began_is_not_named` in `tests/system/test_cluster_down.py`.

## A run that was about to be refused kept hosts from stopping

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** With a shell loop of `skein run` going, `cluster down` exited 5 and left hosts up, in 8 tries of 12.

**Cause.** [The fix for another version's hosts](#cluster-down-stopped-another-versions-hosts-before-their-run-was-saved) had a host decline to stop while any client held it. A client takes its hold before its run is refused.

**Fix.** A host does not decline while runs are barred. Whoever bars them has already waited for every client.

**Test.** `test_runs_that_are_being_refused_keep_no_host_up` in `tests/system/test_cluster_down.py`.

## `cluster down` said nothing of a run whose hosts had all crashed

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** All three hosts were killed in a run, and two came back. `cluster down` exited 0, though the run had no result.

**Cause.** It settled an earlier run only if some host had finished its part.

**Fix.** It settles every run that has no result, and names each that cannot get one.

**Test.** `test_a_run_whose_hosts_all_crashed_is_named_while_one_is_away` in `tests/system/test_cluster_down.py`.

## `cluster down` passed over a run that had no result

**Found by** an independent check run by a model (its `history` part).

**How it showed.** After every disk had filled, or two had been lost, `runs` had a run as `not saved`. With every host answering, `cluster down` printed nothing and exited 0.

**Cause.** It looked for runs whose result was unknown or short of copies. With every host in sight, a run with no result has a third standing.

**Fix.** It tries to save those too, and names each that it cannot.

**Test.** `test_a_run_that_can_get_no_result_is_named_though_every_host_answers` in `tests/system/test_cluster_down.py`.

**Cost.** Each `cluster down` exits 5 until such a run is restored or removed. That includes a run that was saved on disks which are away, since the hosts cannot tell it from one whose disks were lost. Two tests that expected 0 there now expect 5.

## `cluster down` said nothing of a run that had one copy

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two of three disks filled, and the run ended `not saved`. A later `cluster down`, with every host answering, exited 0.

**Cause.** An earlier run's want of copies was always excused, since they might be on hosts that are off.

**Fix.** It is excused only if some host is off. Every stored run is looked at, not only each host's last.

**Test.** `test_a_run_that_full_disks_left_with_one_copy_is_named` in `tests/system/test_cluster_down.py`.

## `cluster down` waited for minutes while runs were being refused

**Found by** a model that ran the newest tests on a busy machine, to find those that fail now and then.

**How it showed.** With two shell loops of `skein run` going, `cluster down` took 95 s to stop hosts whose only run had been saved after 2 s. With twelve loops it did not return.

**Cause.** It waits until no client holds a host, so that each gets its files. A client takes its hold before its run is refused, so the command needed a look at every host that fell between all the clients' tries. [The earlier fix](#a-run-that-was-about-to-be-refused-kept-hosts-from-stopping) had mended only the hosts' side.

**Fix.** Once it has barred runs, it waits only for the clients that it saw at its first look, and for those of runs that a host has been in.

**Test.** `test_runs_that_are_being_refused_keep_no_host_up[12]` in `tests/system/test_cluster_down.py`.

**Cost.** None.

## One of two `cluster down` at once called saved runs unsaved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** In 2 tries of 59, one command printed `is not saved: no host answers` for runs that had three copies.

**Cause.** It asked for a run after the other command had stopped the hosts, and took the failure for the run's.

**Fix.** If no host is running any more, an earlier run is not reported. The command that stopped them has done that.

**Test.** `test_a_down_that_another_overtakes_calls_no_saved_run_unsaved` in `tests/system/test_cluster_down.py` holds the first command at several steps. It failed at two of twenty.

## After an upgrade the old hosts could not be stopped

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `down` and `up` both refused.

**Cause.** Every connection needs the same version, even one that only asks a host to stop.

**Fix.** A host's refusal names its version, so `down` greets it again as that version. It then uses only messages that have not changed since 0.2.0: it reserves the host, which shows that it is idle, and tells it to shut down.
A host that is in a run is left alone and named, since this version could not save that run. `up` says to use `down`.

**Test.** `test_cluster_changes.py::test_hosts_of_another_version_are_stopped_once_they_are_idle`.

**Failed tries.** SIGTERM was weighed. It reaches only this machine, and would end a run without a word.
