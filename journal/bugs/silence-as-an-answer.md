# Silence, or one failed call, was taken for an answer

A host that did not answer in time was taken to be dead, idle or without the run. A slow name server, a firewall or a busy machine gives the same silence.

The rule is that silence proves nothing: a command tries again, or says that it cannot tell. Within a run, [`host_timeout`](../../docs/cluster.md#when-something-fails) decides when a host is lost.

## After a long cut the client shows nothing, and ignores Ctrl-C

**Found by** an independent check run by a model (its `history` part).

**How it showed.** After a cut of 13 s the run went on, and the client only waited for its result.

**Cause.** The client gave up following after 5 s, and its wait for the result neither reported nor looked at interrupts.

**Fix.** That wait is gone. If a host says that the run goes on, the client names the hosts that it cannot see and follows the run again, and so does its live view.
A client that reaches no host for 5 s still exits 5, since all may be dead. It says that the run may be going on.

**Test.** `test_out_of_sight.py::test_a_client_follows_its_run_again_after_a_long_cut` and `test_ctrl_c_during_a_long_cut_is_passed_on_afterwards`.

## `cluster down` exited 0 though it had stopped nothing

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A client that was cut off from every host printed warnings and exited 0, so a script went on to copy or upgrade running hosts.

**Cause.** Silence was taken to mean that the machine was off.

**Fix.** Only a closed port shows that no host runs there. Silence, or a host that does not stop, gives exit status 5.

**Test.** `test_a_host_that_may_still_be_running_is_named` in `tests/system/test_cluster_down.py`.

**Cost.** A machine that really is off also gives 5, since nothing tells it from one that is cut off.

## Ctrl-C misses a host that is cut off at that moment

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The client waited for the whole duration.

**Cause.** The request to stop was sent once, and its failures were dropped.

**Fix.** After Ctrl-C, or once the side that is up has been asked to stop, the client asks every host to stop until the run is over. It does so on another thread, so a silent host does not hold up the progress line.

**Test.** `test_out_of_sight.py::test_ctrl_c_reaches_a_host_that_was_cut_off_at_the_time`.

**Not enough.** Asking again whenever the client began to watch another host. The wait for the result still asked only those that had answered its last survey.

## A stop on the side that was down ended the whole run later

**Found by** an independent check run by a model (its `truth-fixes` part).

**How it showed.** `skein stop` reached only h2, which was down, and exited 1. The network healed. When h0 later stalled for 0.9 s, `skein run` stopped the run, unasked.

**Cause.** The client passed on a stop that it found in any host's last word, and read those words whenever it looked for another host to watch. [The repeated request](#ctrl-c-misses-a-host-that-is-cut-off-at-that-moment) made that more likely.

**Fix.** It passes a stop on only while the summary has it, which counts only the side that is up.

**Test.** `test_out_of_sight.py::test_a_stop_on_the_side_that_is_down_fails_and_is_not_in_the_result`.

## A host that had moved was called at its old address

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** A host got a new address while idle, and the name server had it, but answered in 50 ms. The next run failed after 15 s with "host h1 did not join the run in time".

**Cause.** [A look-up is waited for only 20 ms](#a-silent-name-server-turned-a-short-cut-into-a-lost-host). The dial then spent all its time on the old address, though the new one came 30 ms later.

**Fix.** A dial looks every 20 ms whether the name still has that address, and starts again if not. If the old address refuses, a look-up that is under way gets 250 ms in all.

**Test.** `tests/system/test_moved_host.py`.

**Cost.** With a slow name server, a closed port may be reported up to 250 ms later.

## A cut of one second saved only two copies

**Found by** an independent check run by a model (its `history` part).

**How it showed** If the network answered "host unreachable" as a run was saved, it got two copies on three healthy hosts.

**Cause** The first call to end decided whether a host was up, even if it had failed.

**Fix** Only an answer, a refusal or a closed port ends the wait early. After any other failure the host is dialled again, for the whole 2 s.

**Test** `Replicator.ACallThatFailsAtOnceDoesNotMakeAHostDown`.

**Cost** A host that stays unreachable in that way costs 2 s, as a silent one does.

## A pause of 1.99 s loses a host

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A host that was stopped for 1.99 s fenced itself.

**Cause.** Its lease of 2 s ran from its last heartbeat, up to 25 ms before the pause.

**Fix.** The lease is 45 ms longer, the longest heartbeat period. Peers wait 2.3 s from a round trip that began at most 125 ms before the pause, so it still ends first.
A host that wakes after 2 s still releases nothing: the forwarding threads' own fence times a pause to 1 ms, and is unchanged.

**Test.** `TwoMembers.ALeaseOutlastsAShortPauseButNotAPeersPatience`. The simulator's hosts now have that fence too, and its harmless pauses go up to 1.999 s, from 1.955 s.

## Behind a firewall that rejects, a run read as ended

**Found by** an independent check run by a model (its `truth-fixes` part).

**How it showed.** `status` said that nothing ran, and `stop` that the run had stopped, while it went on.

**Cause.** `connect` gives the same error for a closed port and for ICMP's "port unreachable". The client took both to mean that no host ran there.

**Fix.** The socket's error queue shows an ICMP rejection, which now counts as silence.

**Test.** `test_out_of_sight.py::test_a_firewall_that_rejects_hides_no_run`.

**Limit.** A firewall that answers with a TCP reset sends just what a closed port does, so no client can tell. Nor can one on Linux before 5.8, which queues no such error for TCP.

## `skein runs` left out a run that only a partition's smaller side had

**Found by** a model's reading of the code.

**How it showed.** Five hosts were cut into two and three, and the client reached them all. A run that had been saved on the two was not listed.

**Cause.** [An earlier fix](#skein-runs-called-saved-runs-not-saved) took the runs of the side that reached most, and no others, because another side may have missed a removal.

**Fix.** A listing names every run that has a tombstone, and gives each run's order. The client adds the other sides' runs in their places, except those that some side has removed.

**Test.** `test_partial_answers.py::test_a_run_that_only_the_smaller_side_has_is_listed_unless_it_was_removed`.

**Cost.** A listing is longer by the ids of removed runs. One new field in protocol 7.

## `skein runs` called saved runs `not saved`

**Found by** a model's reading of the code.

**How it showed.** With h0 cut off from the other hosts, but not from the client, every run was `not saved`, with one copy.

**Cause.** The client took the first host's listing, and a host lists only the copies that it reaches.

**Fix.** A listing says which hosts it lacks. The client asks those too, starts from the listing that reached most, and adds up the copies of sides that have no host in common.
At first it added no run from a smaller side, which was [a bug too](#skein-runs-left-out-a-run-that-only-a-partitions-smaller-side-had).

**Test.** `test_partial_answers.py::test_a_first_host_that_is_cut_off_does_not_make_saved_runs_unsaved`.

**Cost.** During a partition, `runs` waits for one host on each side in turn. New fields in protocol 7.

## A host was out of reach if the first address of its name was silent

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A name had two addresses, and the first dropped packets, as filtered IPv6 does. Every command said that no host answered.

**Cause.** The first address got the whole deadline.

**Fix.** A further address is tried every 20 ms while the earlier ones are still awaited, and the first to connect is used.

**Test.** `test_a_silent_address_does_not_hide_a_hosts_other_one` in `tests/system/test_moved_host.py`.

## Hosts that get no core leave the client with no result

**Found by** an independent check run by a model.

**How it showed.** With a dozen hosts on each core, all were silent for about 10 s. `skein run` said that none answered, exited 5, and wrote no result.

**Cause.** [Threads waited that long for a core](../hosts-silent-on-crowded-cores.md). A cluster's client gave up once no host had answered for 5 s, since it could not tell them from dead ones.
A stall of over 2 s also took every host out of the run, so a client that waited would have got only its beginning.

**Fix.** Hosts that all stalled together [catch up and are `late`](../stalls-and-the-timeout.md). `skein run` goes on waiting while some host's kernel still takes its connections.

**Test.** `test_the_client_waits_for_hosts_that_all_get_no_core` in `tests/system/test_stalls.py`. It stops the hosts with a signal, since a crowd starves them only now and then, and would starve other tests too.

## A silent name server turned a short cut into a lost host

**Found by** an independent check run by a model (its `review` part).

**How it showed.** A cut of 1.7 s lost one. With no cut, `skein status` said that no host answered.

**Cause.** Every new connection looked the name up again, within its caller's deadline: 500 ms for a probe.

**Fix.** A process remembers each name's addresses, and looks them up again on another thread. It waits 20 ms for that, and otherwise uses what it has. A run looks its peers up as it starts. The first look-up does not count against the host that is being called.

**Failed tries.** Using the address of the open connections was not built. It would not help the store or a client, and a caller's address need not be the one that it listens on.

**Test.** `test_a_slow_name_server_loses_no_host_and_hides_no_run`.
Its first form cut the network for 1.6 s, so a stall of 0.6 s could lose the host. It now cuts for 0.8 s, and drops the old connections for good.

## On an endpoint, `skein status` denied the run that it was in

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** In the shell of `skein exec`, `status` exited 0 with `running` false, while `runs` listed the run. `stop` and `event` advised `--cluster`.

**Cause.** A run without a cluster listens on the machine's loopback. An endpoint has its own, and a closed port was taken for a run that had ended.

**Fix.** The run notes its network namespace. From any other, these commands exit 1 and say that it is under way but out of reach.

**Test.** `test_a_run_is_not_denied_on_its_own_endpoint` in `tests/system/test_commands.py`.

## A client is told that nothing runs, while a run goes on

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The run went on to its end.

**Cause.** Silence was taken for an ended run.

**Fix.** A host whose machine [refuses the connection](#behind-a-firewall-that-rejects-a-run-read-as-ended) is in no run. Any other that does not answer may be. With such a host and no run in sight, `status` says that it cannot tell, and its `running` is null.
`stop`, `event` and `exec` name the hosts and exit 1. So does `stop` if the run ended only on hosts that may be the side which is down. `run` says that the run may be going on.

**Test.** The first three tests of `test_out_of_sight.py`, and `test_a_client_that_reaches_no_host_says_that_the_run_may_go_on`.

**Not built.** Exit status 5 for `status`. It is also the way to see which hosts answer, and 5 means that a result is not saved.

**Cost.** While a machine is switched off, `status` never says plainly that nothing runs, since a run on that one host would look the same.
