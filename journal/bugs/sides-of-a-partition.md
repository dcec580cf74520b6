# Each observer chose for itself which side was down

Hosts, the client, the view and the merge each worked out who was down from the losses that they had heard of. After a partition, a pause or a restart they disagreed, with each other or with the log of changes.

Today `status` and the result follow [one rule](../../src/cluster/membership/README.md#which-side-is-down): the smaller side is down. [Promise 5](../../docs/promises.md#5-loss-is-reported) gives its limits.

## A broken link gave a cell two keepers

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Of three hosts, only the link between h0 and h1 broke. h1 kept a cell of 2 Mbit/s, and was the one that went down. For the rest of the run
the cell carried 4 Mbit/s, packets from h2 to the member on h0 were `host_lost`, and `links.csv` had two rows for a member and epoch.

**Cause.** Each host chose a cell's keeper by the peers that it had lost itself. h0 sent the cell's packets to h2, which started a copy. h2 still sent its own
to h1.

**Fix.** A cell changes keeper at the epoch from which the agreed log has its host down, as satellites do. Only an epoch's keeper records its members' links.

**Test.** `test_a_cell_keeps_its_rate_after_a_link_breaks` in `tests/system/test_cells_in_clusters.py`.

**Cost.** Until the log has the keeper down, packets of a host that has lost it are `host_lost`, as those for its satellites are.

## A client at one end of a broken link had the other end down

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The link between h0 and h1 broke, and the client was on h1's machine. The hosts took h1's satellites down, but the saved result had h0 down.

**Cause.** The client took a host that it could not reach for dead, though h2 had kept it. So h1 was on the side that it asked for the result.

**Fix.** A host that some finisher has kept counts for the sides, so h2 makes the result. Recording [whom the log takes down](#a-result-has-a-host-up-whose-satellites-were-down) had mended only runs that went on until it did so.

**Test.** `test_out_of_sight.py::test_a_client_at_one_end_of_a_broken_link_gets_the_result_that_the_hosts_agree_on`.

**Left at first.** For the 2.75 s until the log had settled it, `status` on that machine had h0 down. That was [fixed later](#during-a-partition-live-answers-were-wrong-for-a-moment).

## A confirmed event was missing from the result, with no word

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Of four hosts, h0 and h1 were cut off and confirmed an event. Then h1 died, so h2 and h3 were the larger side. Their result had no sign of the event.

**Cause.** The warning of another side's changes came only from that side's parts, and the side that made the result could not reach them.

**Fix.** The event did not happen to the packets of the side that is up, so the promise is a warning. The merge now gives one whenever the lost hosts whose records break off are enough to have confirmed an event by themselves. Once their parts arrive, `--revision latest` has the event as a comment.

That left the event out of the result even when the client reached h0. Now [the hosts that a majority has taken down stay down](#a-result-has-a-host-up-whose-satellites-were-down), so h0 is still up, and its log is the result's.
The warning remains for a client that reaches no host of the side that confirmed the event.

**Test.** `test_sides.py::test_a_confirmed_event_stays_in_the_result_when_its_side_shrinks` and `OneResultTest.ASideThatCouldConfirmEventsAndLeftNoEndIsWarnedOf`.

**Failed tries** on paper: having the client carry the other side's parts across. That does nothing when the client cannot reach them either.

## A host that was down gave the time of another's loss

**Found by** an independent check run by a model (its `truth-fixes` part).

**How it showed.** The link between h1 and h2 broke at 1 s, and h2 was taken down. h0 and h1 died at 12 s. The result had h1 down from 3.4 s.

**Cause.** With no side left up, all of h2's losses counted again.

**Fix.** A loss from before a host's own log took it down never counts against the peer.

**Test.** `test_sides.py::test_a_host_that_is_down_does_not_date_the_loss_of_the_one_that_it_parted_from`.

## A result has a host `up` whose satellites were down

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The log had routed round a host that the summary called `up`.

**Cause.** Which hosts were down was read from the final graph of losses, and not from the log. With the link between h1 and h2 broken, the log took h2 down. Once h1 died, no live host had lost h2.

**Fix.** Each host records whom its log takes down, and when a majority has confirmed that, by the rule that confirms an event. `status`, the client's choice of side and the result all read that.
A host is in no side once its own log, or a majority's, has taken it down. Whatever the log of the side that is up has taken down is `down`.

**Test.** `test_sides.py::test_a_host_stays_down_once_the_log_has_routed_round_it`. The simulator now requires after any faults, and not only after a single one, that routes avoid no host that is up.

**Wrong at first.** The log judged a broken link by those at least 2.5 s old, and `status` by all. So after two cuts a second apart, the log could take down a host that `status` had up, which the old result had hidden (seeds 2747 and 3441).
The log now picks the side from all broken links, and takes a host down once one of its own links to that side is 2.75 s old.

A majority was at first counted from a decision's proposals. Those can date from before the fault, so both sides of a partition could claim one (seeds 5767, 16379 and 18145).

**A changed check.** The simulator required that some host be up if any finished. A host that was paused, or that its own log has taken down, no longer counts as such a finisher: its satellites are down, whoever else dies.
That excused too much, so a pause now counts only if the host's part has it and a peer gave the host up.

**Cost.** Two new kinds of record in parts of format 4. Older parts have none, and keep their results.

## A client that was cut off with one host fixed that host's account as the result

**Found by** a model's review of the documents, as a limit of the design, and then reproduced.

**How it showed.** The client and h0 were cut from h1 and h2, which went on and confirmed an event. The client said `not saved`. Yet once the network had healed, `fetch` gave h0's account, with the other two down and without the event.

**Cause.** The run's client had its draft written by whichever hosts it reached.

**Fix.** If one host answers, and the silent ones may be the side that is up, the draft is shown and goes to `--out`, but is not written to the store. The hosts make the result when they meet again, as for a client that died.

**Test.** `test_out_of_sight.py::test_a_client_that_is_cut_off_with_one_host_leaves_the_result_to_the_others`.

**Cost.** If the others have really lost power, plain `fetch` exits 5 until they are back, or out of the cluster file. `--revision latest` reads the one host's records meanwhile.

### Why two hosts of a smaller side still fix theirs

Take a run on five hosts, whose client reaches h3 and h4.

1. h0, h1 and h2 lose power for good.
2. They are cut off, and go on.

The client and its two hosts get the same messages in both, for any length of time, so they must do the same. In the first, [promise 4](../../docs/promises.md#4-saved-survives) has the result saved on the two that are up, and never changed.
So in the second it is saved too, and is the smaller side's. No fix keeps both promises. With one host there is no such conflict, since one copy is never called saved.

| option | why not |
|---|---|
| Save only on a side that is sure to be up | A run on two hosts could not be saved after its first host lost power, however many others the cluster has |
| Replace the result when the larger side turns up | A client that was told `saved` would later fetch other bytes |

**What holds.** The result is `degraded`, is true of the side that made it, and warns that the others may have gone on. Once they are back, `fetch` says that more has turned up, and `--revision latest` has the larger side up, with its events.

## A run that queued behind a partitioned one gave it the down side's result

**Found by** an independent check run by a model (its `history` part).

**How it showed.** h0 was cut from h1 and h2, which confirmed an event. During the grace somebody asked for the next run. The first run's result was then h0's, for good: h1 and h2 were down, and the event was missing.

**Cause.** That of [`status` changing sides](#status-changes-sides-as-a-partitioned-run-ends). A host dropped its last word on a run when it was reserved for the next. The first run's client then found no side that was up, and took the first host's draft.

**Fix.** The same: a host keeps its last word on every run in which it lost a peer, and the client asks for it by the run's id.

**Test.** `test_out_of_sight.py::test_the_side_that_is_up_makes_the_result_though_it_has_had_another_run_since`.

## A pause during the save has the healthy host down

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The paused host was `up`.

**Cause.** A pause after a host had finished its work was not recorded, so it counted as a finisher and won the tie.

**Fix.** The host records the pause before it closes its part, marked as after its work. The merge counts it only if a peer that the host had kept gave it up, and dates it by that loss.

**Test.** `test_sides.py::test_a_host_that_is_paused_as_it_saves_is_the_one_that_is_down`, `FirstHost.APauseWhileItFinishesIsRecorded` and `Verdict.APauseAfterAHostsWorkCountsOnlyIfAPeerGaveItUp`.

**Not built.** Recording it as any other pause. A run whose hosts had all done their work would then be `degraded`, or with every host paused `incomplete`, though nothing was lost.

**Cost.** One more field in a part's record of a stop.

## A result lacked a confirmed event, and did not warn of it

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Of two hosts, h1 was paused. h0 confirmed an event alone, and then lost its disk. The result said nothing of events, as it does after a cut.
And `run` printed "hosts copy it once they can" of a draft that is never stored.

**Cause.** The warning named only hosts that some other had lost. A host that wakes from a pause records no loss of its peers.

**Fix.** A host that dropped out or failed counts as having parted from all the others. A stored result keeps its warnings, since its saved summary decides them. A draft is called one.

**Test.** `Merge.AHostThatWasPausedCannotVouchForTheEventsOfOneWhoseRecordsBreakOff`, and `test_out_of_sight.py::test_a_client_that_is_cut_off_with_one_host_leaves_the_result_to_the_others` for the draft.

**Cost.** None.

## A host leaked memory after one broken link

**Found by** an independent check run by a model (its `history` part).

**How it showed.** It grew by 26 MB every 10 s.

**Cause.** Payloads were still sent ahead to a host that the log had down. The host that dropped their packets had lost that one, and could not tell it. The reverse leaked too: news of a drop waited for ever for a payload from a host that was lost.

**Fix.** A packet for a host that is down carries its own payload. News of a drop is not kept if its payload can no longer come. A packet that finds no buffer on its destination's host frees its payload.

**Failed tries.** An age limit was not built. A packet may rightly wait for minutes, and one whose payload had gone would hold up all that came behind it.

**Test.** `PayloadRoute.NoneGoesAheadToAHostThatIsDownAndMightNeverHearOfItsDrop`.

**Cost.** Payloads of the 5 s or so between the break and the log's entry stay until the run ends.

## Restarting a finished majority gave the run to the host that it had taken down

**Found by** an independent check run by a model (its `truth-fixes` part).

**How it showed.** h1 and h2 routed round h0, confirmed an event and finished. They were restarted while h0 was in its grace. The result had them down, and lacked the event.

**Cause.** A host that had died or restarted since the run took no side if a live one had lost it, even one that a majority had taken down.

**Fix.** A restart no longer counts as a death. A host that is asked about a run which it finished before it restarted works its last word out from its part (`StoredWords`), so `status` and the client's
choice of side count it. The result counts it too: a host is absent only if it does not answer, or has another disk. And a host that a majority has taken down has no say against those that are absent,
so a majority that finished and is still dead keeps the result, if its parts are in reach. A stored result keeps its values, since its saved summary decides them.

**Failed try.** At first only the last of these was done. That kept the event, and 16,000 seeds of the simulator passed. But a restarted host had no last word, so `status` had the
majority down while the result had it up, and `test_a_lost_host_that_finishes_and_restarts_stays_down` failed. It was undone.

**A changed test.** That test required the fault: the side that was up went down by restarting. `test_a_host_that_finishes_and_restarts_keeps_its_side` has the same steps, also with `on_host_loss = "stop"`,
and requires that `status`, the result and `fetch` all keep the side.

**Test.** `test_sides.py::test_a_majority_that_has_finished_stays_up` and `LargestPartition.AHostThatWasOutvotedDoesNotOutliveAMajorityThatFinished`.

**Cost.** A restarted host reads its part once, when it is first asked about that run. While a majority that has finished is dead, `status` reaches only the other side, and has the majority down.

## After a partition the down side's result was saved

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A run used three hosts of five. Its first two were cut from the other three. `status` had the two up and they confirmed an event, but the result had them down, and lacked the event.

**Cause.** The client first asked for a draft from hosts that reached three stores. The idle hosts brought the down side to three. The client also found the run to judge by the greatest id.

**Fix.** The side that is up drafts the result, however few copies it can make. Another host's draft is taken only if it has that side up too, or if the whole side has fallen silent.

**Test.** `test_one_result.py::test_the_up_side_makes_the_result_though_the_other_has_more_stores`.

A client whose clock was a day behind, so that idle hosts knew a run with a greater id, was tried afterwards. It got the result of the side that was up.

**Cost.** If the up side is one host that reaches no other store, the result is `not saved` until the network heals.

## `status` changes sides as a partitioned run ends

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The larger side was shown as down once it had been asked for another run.

**Cause.** A host dropped its last word on a run when it was reserved for the next, before that was sure to start.

**Fix.** A host keeps its last word on every run in which it lost a peer, and the client asks for the word on a run by name. Keeping it only until the next run had started was not enough: the lost host can outlast that run too.

The promises' checker excused "not running" from a run's `duration` on. It now does so only once the run has drained, as it did for a stopped run.

**Test.** `test_out_of_sight.py::test_status_keeps_its_side_after_the_next_run_is_refused`, and the planted breach `status_denies_a_run_that_drains_after_its_duration`.

**Cost.** A few kilobytes of a host's memory for each run that lost a host.

## `status` and the view counted a down host's packets after the run was saved

**Found by** an independent check run by a model (its `history` part).

**How it showed.** h0 was cut off, and the run was stopped and saved on h1 and h2 with 90 real packets. The cut healed while h0 was still in the run. `status` had h0 down, but counted 2,142 packets, and more each time. The view dropped the result and went back to `running`.

**Cause.** Only h0 was left to ask. A host takes a down host's counts from the last report that it has of it, and its own is always fresh. The view followed any run that some host was in.

**Fix.** For each peer, a host keeps its own counts from when that peer was last in reach. If it is down, it gives those of the hosts that are up. The view does not follow a run again once it has shown how that ended.

**Limit.** A host takes a second to notice a cut, so its own account can include that much more than the others heard.

**Test.** `test_live_answers.py::test_a_host_that_goes_on_after_the_others_have_saved_the_run_changes_no_count` and `RunSnapshot.AHostThatIsDownCountsOnlyWhatItCouldTellThoseThatAreUp`.

**Cost.** The run's control thread copies one set of counts for each host at every step.

## With `on_host_loss = "stop"`, a result lacked a confirmed event

**Found by** a model's reading of the code.

**How it showed.** Four hosts were cut into two pairs. An event that was asked for just then was confirmed by h0 and h1, as they lost the others. h1 died in the grace, so h2 and h3 became the larger side, and the result was theirs.

**Cause.** Hosts counted as outvoted only once the log had routed round them, which it never does in a run that stops on a loss.

**Fix.** In such a run, hosts that took no part in a decision on requests are outvoted once a majority has confirmed it.

**Test.** `test_sides.py::test_a_run_that_stops_on_a_loss_keeps_an_event_that_was_confirmed_across_the_cut`.

**Cost.** None. The record exists in parts of format 4, and the merge reads it as before.

## The summary has a stop that only a cut-off host heard

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `stopped` was set in a run whose tables went on for the whole duration.

**Cause.** Of a host that was cut off, only a stop for falling behind was left out of the summary.

**Fix.** No stop of a host that is down counts, unless all are down. Each host passes on a stop that it acts on, so one that crossed a link before it broke is also recorded on the side that is up.
`skein stop` on the smaller side now [exits 1](silence-as-an-answer.md#a-client-is-told-that-nothing-runs-while-a-run-goes-on). Parts before format 4 keep the old rule, and so their results.

**Test.** `test_out_of_sight.py::test_a_stop_on_the_side_that_is_down_fails_and_is_not_in_the_result` and `Verdict.AStopThatOnlyTheSideWhichIsDownHeardIsNotTheRuns`.

## `synthetic.offered` is too low after a broken link

**Found by** an independent check run by a model (its `history` part).

**How it showed.** It was 82% of what had been offered.

**Cause.** A down host's totals are cut at its first loss, and not at the epoch from which its satellites are down.

**Fix.** Each host records when its log takes a host's satellites down. A down host's totals now count until its log first differs from that of the hosts that are up. After one broken link they never differ, so it counts in full. Results of 0.3.0 keep their figures.

**Test.** `Merge.AHostThatIsDownCountsWhileItHasTheOthersSky`. `Merge.TrafficThatBothSidesOfAPartitionCarryCountsOnce` has the same figures as before, but its hosts now record that they took the other side down.

**What stays.** Totals are recorded once a second. So a host that dies, or is on the other side of a partition, still leaves out up to its last second, and `offered` is a lower bound in such a `degraded` run. In a run of under a second that can be nearly all of that host's share.

## During a partition, live answers were wrong for a moment

**Found by** an independent check run by a model (its `history` part).

**How it showed.** With h0 cut off, a short pause of h2 made the view show the wrong side down for a second. When h0 was then killed, the counters fell.
A client [at one end of a broken link](#a-client-at-one-end-of-a-broken-link-had-the-other-end-down) had the other end down for 2.75 s.

**Cause.** The client passed on only the words of hosts that had just answered it, within 0.6 s. A host without one counted as dead, with its totals from before the cut. And the client watched the first host, whatever that could see.

**Fix.**

| what was wrong | now |
|---|---|
| The counts | What a host does once it is cut off and down is not counted, and the client moves to a host that is up. It also hands each answer's counts on with its next question, so none falls when it changes hosts or a side dies |
| The sides, while watching | A host that has lost another keeps its say until it has been silent for 2.3 s, as it would among the hosts. A refused connection ends that at once |
| The sides, in a new command | If the silent hosts could be the side that is up, and their loss is over 1 s old, it gives them 2.5 s more |
| A broken link | When neither the client nor its host reaches some host, the client moves to the host that reaches most |

**Wrong at first.** Moving to the host that reaches most began with a survey of all. That waited for the silent host, and for 2.5 s more if the client was so busy that no other answered in time. Now only the others are asked, and the watched host is kept if none does better.

**Not built.** Hosts vouching for each other in their reports. It needed guards against a report from before a death, and the host that reaches both ends already has the right answer.

**Test.** In `test_live_answers.py`, `test_no_count_falls_when_a_host_that_is_down_dies` and `test_the_view_keeps_its_side_and_its_counts_while_the_majority_is_silent`. In `test_out_of_sight.py`,
`test_status_waits_for_a_side_that_is_slow_to_answer` and `test_a_client_at_one_end_of_a_broken_link_never_has_the_other_end_down`.

**Two tests that failed on a busy machine.** Neither failed in 20 loaded runs, so their causes were found by putting a delay in by hand.

- `test_status_keeps_its_side_after_the_next_run_is_refused`: a majority that took 0.4 s to answer counted as dead, which is this bug. The test also asked while the hosts might still be reserved for the refused run, and now waits until they are free.
- `test_a_host_that_is_paused_as_it_saves_is_the_one_that_is_down`: if the pause comes once the other host has closed its part, that cannot record the loss. A result that is made before the paused host wakes then has it `down` with an empty `lost_by`,
  since its records have no end. That is right, and some host must close first. The test expected no host down. It now holds the client until both parts are closed, and asserts the same.

**Cost.** Two fields in protocol 7. A command that reaches only a side that may be down takes 2.5 s longer. `status` leaves out what a host that is down does after the cut, though the result has its real packets.
