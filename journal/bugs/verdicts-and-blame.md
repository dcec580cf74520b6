# A verdict, a cause or a status rested on an indirect sign

Lateness, its cause, the choice of order and exit statuses were inferred from a mean, one sample or a related count. The sign could be present without the fact, or absent with it.

Today `blame` names [only a cause that can account for the lateness](../what-blame-may-name.md), and hosts [rehearse a run](../a-slow-machine.md) to choose its order. [The verdict's rules](../what-counts-as-late.md) have their own entry.

## Blame named the machine for skein's own work

**Found by** an independent check run by a model (its `study` part).

**How it showed.** Halyard at scale 0.02 on four cores, and a first held outage of 400,000 terminals, were `late` on an idle machine, and were told to stop other work. So was any run with a short burst of traffic.

**Cause.** Blame went by the mean load of whole seconds. If that was under 85%, it took the threads to have been stalled, and nothing measured whether they had been.

**Fix.** Each forwarding thread notes its absences of over 0.5 ms, from a reading of its processor time each millisecond (`AbsenceMeter`). An absence puts a host no further behind than it is long.
So a spell of lag that is over twice any thread's absences is the host's own (`LagSpell`), and the cause is `load`. Time on a run queue counts as the host's own for as long as its other threads ran.
Stored results have no such measure, and keep the cause that they had.

A guest's kernel may count what its hypervisor takes as the thread's own time. So a gap with no work in hand is always an absence, and `load` needs more self-made waiting than there was stolen time.

**Failed try.** A first version compared absences with the whole wait, and was tried only on Halyard. That run is seldom late, so the rule never came into play, and it was left out as unproven.
A burst of 20 ms shows the bug every time. The old test of Halyard could also fail on a real stall, so the burst replaces it.

**Cost.** One system call a millisecond on each forwarding thread, and a few more where they share cores. Hosts' facts have a new field, so the protocol is 7. [No loss of speed shows](../logs/cost-of-fixes.md#measuring-absences-b287ced-against-d84b045).

**On the first cases.** On an idle guest the held outage was `late` in one run of twelve, and its cause was `load`. Halyard on four cores was `valid` in all eight, so that case is not shown either way.

**Test.** `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` and `test_a_pause_is_not_put_down_to_skeins_own_work` in `tests/system/test_blame.py`, and `lag_spell_test.cc`.

## `check` did not time the engine, though its cores were free

**Found by** CI, on another machine than the one that the tests were written on. It refused a whole hand-in.

**How it showed.** `test_check_times_a_load_that_may_not_fit_and_keeps_that_for_its_scenario` found `measured` false. It had passed in every run before.

**Cause.** There were two ways to that, and the log does not say which it took.
`check` read one instant's count of running threads for the whole machine, and held it against the cores that it was given. So with `--cores 0`, any two threads on the other 31 cores stopped the timing.
And a timing was thrown away if other work took over 7% of it, even on one core, where the process's own processor time gives the answer.

**Fix.** `check` watches its own cores for 100 ms, and times the engine if enough of them are free. On one core it goes by processor time.

**Failed tries.** The first guess was that CI's machine was fast enough for the load to "plainly fit". It cannot be: that is judged at the usual speed, which is a constant.
The first fix also made `doctor` call a shared core undisturbed, which its own test caught.

**Test.** That test, in `tests/system/test_capacity.py`, keeps every assertion. It no longer hopes for an idle machine: it shows `check` idle cores on a machine with 40 running threads, once with a hog on the core and once without. Both fail on the old code.
`test_check_leaves_a_busy_core_alone` has the other side. `test_check_times_a_load_on_a_core_that_is_really_free` uses the real counters, and `test_work_that_begins_during_a_timing_leaves_its_speed_alone` compares the speeds.

**Cost.** 100 ms for a `check` that may time the engine.

## A degraded run's replay was no longer compared to the nanosecond

**Found by** an independent review of the changes, run by a model. It came with [the fix for `exact`](#exact-was-true-though-a-lost-host-had-changed-fates), and was in no release.

**How it showed.** By reading: a replay would have passed a packet that was a microsecond off, long before a host was lost.

**Cause.** The replay chose its strictness by `exact`, which a lost host now makes false.

**Fix.** It goes by whether any hop was out of order.

**Test.** `test_a_run_in_order_must_match_to_the_nanosecond_though_it_is_not_exact` in `tests/system/test_replay.py`.

## Packets were early while a time daemon slewed a clock

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** With a shim that ran one host's clock 500 parts in a million off, 71 of about 3,000 probes were up to 54 µs early, and none was counted.

**Cause.** A limit on the offset between two clocks loosens by 100 parts in a million, which allows for crystals. `CLOCK_MONOTONIC` is also slewed: by up to 500 under ntpd, and 83,333 under chrony. A limit then stayed in use after it had become false, until it crossed the opposite one.

**Fix.** A host measures its slew against `CLOCK_MONOTONIC_RAW`, and heartbeats carry the total and the rate. The limit at risk loosens by what the two daemons have done, and by what they will do at that rate until the next heartbeat.

**Options not built.** A fixed allowance of 1,100 would hold every packet longer, by an estimated 100 µs on a jittery network, and still miss chrony. Keeping time by the raw clock would make delays short by the applications' own clock.

**Test.** `ClockSync.BoundsTheLeadWhileATimeDaemonSlewsAClock`, on two simulated machines. Without the slew, a lead passes its bound there by 0.14 ms at 500 parts in a million, and by 4 ms at 83,333. No real daemon was run, since that would move the whole machine's clock. With a shim at 500 on real hosts, the checker found nothing early either before or after the fix, so only the simulation shows the difference.

**Cost.** 12 bytes in each heartbeat. A slew of over 1,000 parts in a million is unknown to a peer for its first 40 ms.

## `exact` was true though a lost host had changed fates

**Found by** an independent check run by a model (its `history` part).

**How it showed** A host was killed in mid-run. Hundreds of packets were `host_lost` that the replay delivered, and `summary.json` said `"exact": true`.

**Cause** `exact` said only that no hop had run out of order.

**Fix** It is also false if a host is down, a packet is `host_lost`, skein had no room for a packet, or hosts built different epochs. The verdict still goes by order alone.

**Test** `tests/unit/results/verdict/exact_test.cc`. The checker now tests it in every run with a fault.

**Cost** Parts are of format 4, so that saved results keep their values. Those of format 3 therefore keep the wrong `exact`.

## A sound event near the end was called bad input

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `skein event` with no `at` exited 2, with "at: the run is over by then".

**Cause.** A change waits for the packets that may be queued. When that put it off past the end, it was refused as if the user had chosen the time.

**Fix.** Such a change is refused with "the run is ending": exit status 1, or 503 from the API.

**Test.** `test_changes.py::test_an_event_that_would_hold_only_after_the_end_is_not_bad_input`.

**Cost.** None.

## The lockstep test can keep a slow host, and choose loose order

**Found by** a check run by a model.

**How it showed.** Twice, the test kept a host that was losing four of its eight cores, and chose loose order. The run says so, and is `late`, so this costs a run and gives no wrong answer.

**Cause.** Not known for those two. A host is tried without only if the others waited for it over twice as long as for the rest on average, its longest stall aside. Stolen time is measured, but decides nothing.
So when no one host stands out, no smaller set is tested. Two of three hosts behind links of 30 ms show that. It is the same outcome, and perhaps not the same cause.
Two of four were both left out, and two of three that were stopped for 45 ms in every 50 kept exact order under a light load.

**Fix.** The lockstep test is gone. Hosts [rehearse the run](../a-slow-machine.md), and measure each host's stalls and each pair's trips apart, so no host has to stand out from the mean. Before loose order is chosen, the hosts are tried without every one that is far, down to a single host.

**Test.** `test_loose_order_is_not_chosen_while_leaving_hosts_out_would_do` in `tests/system/test_order.py`.

## More releases were late than there were releases

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A host that had been paused reported "100% of releases (4301 of 4079)" late.

**Cause.** A packet that is queued at an antenna as it turns is released twice for one hop. One of those was taken off the total, but not off the late count.

**Fix.** The meter leaves it out of both.

**Test.** `RealTime.APacketThatMissesItsAntennaIsLateOnceForOneHop`.

## Notices that were due after the end made a run late

**Found by** a check run by a model, with 1,000 applications and a handover just after the end.

**Cause.** Every notice that was sent over 20 ms late counted. Stopping the applications keeps the API's threads from their cores, though nothing is promised of time by then.

**Fix.** From part format 5, a notice counts only if it was due before the run's duration, and before any stop. `notices.csv` still has them all. Stored parts keep their counts.

**Not taken.** A mark in each notice's record, as epochs have. The API does not know of an early stop, and the part already has both times.

**Test.** `tests/unit/record/host_facts_test.cc`.

## One pause before a run chose loose order

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A run on a quick network was loose, and so `late`.

**Cause.** A stall that starts early and outlasts the test looks like a steady loss of ground, and one round was final.

**Fix.** A round that would cost the run its order, or one of its hosts, is done again. The first ends only when every host is back, so one stall cannot spoil both.

**Test.** `OrderChoice.OneSpoiltTestCostsNeitherTheOrderNorAHost` and `test_one_pause_in_the_lockstep_test_costs_neither_exact_order_nor_a_host`.

**Cost.** 1.2 s more for each such round.

## Time in an endpoint's own ingress queue counted as lateness

**Found by** an independent check run by a model (its `core` part).

**How it showed.** On a divided machine, a fast endpoint shaped what it received with `ifb` and `tbf`. Its packets' `released_ns` were 90 ms too large, and a run that had kept time was `late`.

**Cause.** A steered packet counted as waiting for its core while the kernel charged it to the sending socket. That charge lasts until the packet leaves any ingress queue.

**Fix.** A steered endpoint has a packet socket that only counts frames, which the kernel shows it before any such queue. Once a send has waited 100 µs, that count says whether the core has taken it.

**Test.** `ShapedEdgeTest.AWaitInTheEndpointsOwnQueueIsNot`. The older `AWaitForTheReceivingCoreIsLateness` used an ingress queue to stand for a busy core, so it asked for the bug.
It now also hides the packet from the counting socket, and asserts what it did before.

**Cost.** For a steered endpoint, one more open file, a count on its core for each packet, and a system call for each look at a send that has waited.

## In loose order hops get later without bound

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Packets between hosts were tens of seconds late, and the run went on.

**Cause.** A host judges only its own progress, which in loose order does not wait for its peers.

**Fix.** Each frame says how far its sender had got. A host in real time stops the run when the hindmost of its peers' frames is 5 s old, as it does when it is itself that far behind. What is already queued still drains, so the last hops can be later than that.

**Test.** `FirstHost.PeersPacketsThatTrailByFiveSecondsStopTheRunThoughItKeepsTime`.

**Cost.** A loose run now stops if a connection for frames stalls for 5 s and no detour serves, as an exact one does.

## A `usable` run said that real packets kept time when some had not

**Found by** an independent check run by a model (its `study` part).

**How it showed.** One packet was 38 ms late.

**Cause.** The words were added whatever the count of late packets was.

**Fix.** They stand only if none was late. Otherwise the reason gives the count and the worst. The limits are as they were, and stored results keep their words.

**Test.** `Verdict.AUsableRunSaysHowManyRealPacketsWereLateAndTheWorst`.

## Some commands exited with the wrong status

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `fetch` exited with 1, not 5, if its host died in mid-download. `cluster up` exited with 1 if it could not write a pid file, though the host started. `runs` called a run damaged while it was being removed.

**Cause.** `fetch` added words to the error, and lost its kind. Nothing caught the pid file's error. `runs` read a run's objects some time after it had listed them.

**Fix.** The error keeps its kind. The pid file's error is a remark. `runs` looks again before it calls a run lost, and leaves it out if it has been removed.

**Test.** `test_cluster_changes.py` has the pid file, `test_broken_download.py` the download, and `OneResultTest.ARunThatIsRemovedWhileItIsListedIsLeftOut` the listing.
