# The last thing heard was shown as the whole

The pages and the sampled tables look at a run from time to time. They took their latest look for the present or the end, although a host had yet to answer or the run had gone on.

The rule is that [the view](../live-view.md) shows nothing stale as live, and ends with the saved result's summary. `paths.csv` has a sample at the run's end.

## An ended live page has figures of another time than it says

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** After a drain of over a minute, a pair that had been busy read "At 3.0 s: No packet for a minute".

**Cause.** The view forgets rows that are a minute old, by a clock that runs on through the drain.

**Fix.** That clock stops at the run's end or a stop, and so do a pair's path and its last handover. In the grace the page also called the figures of that moment "now". It gives their time instead.

**Test.** The first two in `tests/system/test_page_moments.py`, and `ALongDrainLeavesThePairsAsTheyWereAtTheEnd`.

## `hops.csv` named epochs that `epochs.csv` lacked

**Found by** a model's reading of the code.

**How it showed.** A queue drained for a second after a run's end. Its hops named epochs up to 100, and `epochs.csv` ended at 49. So the checker could not judge those hops, nor any in the grace.

**Cause.** Workers recorded only the epochs that start before `duration`.

**Fix.** With `record.hops` they record the later ones too, marked so that no total counts them. The merge keeps those up to the last hop, since how far a host runs beyond that is chance.

**Failed try.** That alone left out a last hop from a gateway to a server. Offline it is booked as the packet joins the antenna's queue, and the run ended seconds before its epoch. A host now calls itself empty only once every host has passed its latest hop.

**Cost.** With `record.hops`, an offline drain runs on to that hop.

**Test.** `test_the_epochs_of_hops_after_the_end_are_in_the_table_of_epochs` and `test_a_last_hop_to_a_server_has_its_epoch_though_it_is_booked_long_before` in `tests/system/test_queues_at_link_changes.py`.

## A view that opened late counted a pair's losses without its deliveries

**Found by** an independent check run by a model, as a suspicion. A test then showed it.

**How it showed.** A view opened after the receiver's host was lost. `skein_pair_packets_total` had the drops from before the loss, and none of that time's deliveries.

**Cause.** Only the receiver's host knows of deliveries. The page left out the time that it had not heard of from that host, but the counters took every row.

**Fix.** A row is counted only once the receiver's host is known for its time, or was lost by then.

**Test.** `test_a_late_views_counters_have_no_losses_without_their_deliveries` in `tests/system/test_page_moments.py`, and `APairsCountersStartThereToo`.

## A view that opened after a host's loss showed total loss before it

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** Pairs that had been delivering showed 100% loss from 0 s.

**Cause.** A packet is counted on the host where it ends. The lost host had counted the deliveries, and the others only the drops. A host that had forgotten its oldest rows, or had yet to answer, gave the same picture.

**Fix.** A pair's rows start where the view has them from the receiver's host, or else at that host's loss. The counters for Prometheus are unchanged: they add up what the view has heard.

**Test.** `test_a_view_that_opens_after_a_loss_shows_no_loss_before_it` and `LiveHistory.APairStartsWhereItsReceiversHostIsKnown`.

## The page hid that an endpoint had no satellite

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** While an endpoint was down the page said "no handover so far". Afterwards it named the satellite from before.

**Cause.** The loss of a link and its return are notices and not handovers, and the view used notices only for what is planned.

**Fix.** A `done` notice to or from no satellite counts as the endpoint's last change.

**Test.** `test_an_endpoint_that_is_down_says_so`.

## The page showed a suspended run as live

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** After SIGSTOP of `skein run --view`, frozen figures read as live for 10 s. A click then put one pair's news under another's name and plots.

**Cause.** The page waited as long for `state.json` as for its largest documents. It changed a pair's name and plots only when their answer came.

**Fix.** It reads `disconnected` once a state has taken 2 s, and goes on waiting, so a slow link recovers. The name changes at the click, and the old plots are hidden until the new ones come.

**Test.** `test_a_suspended_skein_is_not_live_and_a_click_mixes_no_pairs`.

## The page said that nothing arrived while packets did

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** Behind a queue of over 2 s, the page read "Nothing has arrived for 2 s" while pings came back.

**Cause.** It looked for delivered packets among those that were sent in the last 2 s.

**Fix.** It looks for bytes that arrived in the last 2 s, and gives the delay of the latest packets that were delivered.

**Test.** `LiveHistory.PacketsThatTookLongHaveArrivedAllTheSame`.

## Small untruths on the pages

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** Each was seen in a browser.

**Cause.** They are four separate slips.

- The tile of late packets divided by all that were offered. The verdict divides by those delivered or dropped late.
- A pair without figures was called quiet, even when the view had left pairs out.
- A sweep's page named the runs that it left out, but their reasons were only in `sweep.csv`.
- A click on a burst of loss zoomed the plots, and did not tell the map.

**Fix.** A running summary has `real.late_drops`, so the tile divides as the verdict does. A pair that may have been left out is said not to be followed. The sweep's page gives each such run's reasons. The click takes the map to the last path before the burst.

**Test.** One for each in `tests/system/test_page_moments.py`.

## `paths.csv` missed a run's last second

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A pair that sent only after the last whole second had no route in a replay, and none in the run either if that did not end on a whole second.

**Cause.** [Sampling by run time](#a-replays-pathscsv-is-sparse-and-differs-each-time) takes a pair at the next whole second, which may be past the end. That fix's test left the end's rows out.

**Fix.** Once the engine reaches the end, the pairs that are left are sampled in the last epoch. Samples in the grace are still only in a real-time run.

**Test.** `test_a_pair_that_sends_only_after_the_last_sample_has_a_path` in `tests/system/test_replay_any_result.py`.

## A replay's `paths.csv` is sparse, and differs each time

**Found by** an independent check run by a model (its `study` part).

**How it showed.** It had a sample every 2.5 s or so, and some twice.

**Cause.** Paths are sampled from the present epoch at each checkpoint, and offline several checkpoints come at once.

**Fix.** A host already walks every epoch for its digests, so it now samples the first of each second there. The pairs that sent were also taken by the wall clock; they are now kept by the second in which they sent. A run in exact order and its replay have the same rows.

**Test.** `test_a_replay_samples_the_paths_that_its_run_did` in `tests/system/test_replay_any_result.py`.

**Cost.** The record's thread looks up one more small map for each real packet. The forwarding threads do nothing new.

## The report ignores a changed address

**Found by** an independent check run by a model (its `pages` part).

**How it showed.** The address named one pair, and the plots another.

**Cause.** The address is read only as the page loads.

**Fix.** The pair, the filter and the zoom are read again whenever it changes. So are the live page's filter and point of view.

**Test.** `test_the_report_follows_its_address` in `tests/system/test_page_moments.py`.

## A run that was stopped had no last sample of its routes

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A run of 4 h was stopped after 5 s of pings. `paths.csv` had no row, so the report had no route to draw.

**Cause.** Samples are spaced by the scenario's duration, and the last was taken only when that was reached.

**Fix.** A stop moves the time of the last sample to its own.

**Failed try.** That sample first had its satellites where they were as the epoch began, half a degree back under dilation. `test_what_it_shows_is_what_the_result_holds` caught it. They are now placed at the sample's own time.

**Test.** `test_a_run_that_is_stopped_has_its_last_paths` in `tests/system/test_replay_any_result.py`.

## A standing view exited when a run began in another network namespace

**Found by** an independent check run by a model (its `store-fixes` part), in [an earlier fix](silence-as-an-answer.md#on-an-endpoint-skein-status-denied-the-run-that-it-was-in).

**How it showed.** `status --view` ended as soon as a run started in a container that shared the home folder.

**Cause.** The new refusal was an error of a kind that the view does not wait out.

**Fix.** It is now of the kind for hosts that are out of reach.

**Test.** `test_a_view_outlasts_a_run_in_another_network` in `tests/system/test_commands.py`.

## A view that missed a run's end keeps an old verdict

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `status --view` was cut off until the run had ended. A host died meanwhile. The view then read `ended`, with that host up.

**Cause.** It showed the last summary that it had heard, and asked for none once the run was over.

**Fix.** The view stays at `saving` until it has read the saved revision from a host that holds it, and ends with that summary. Reading an object adds no revision. Without a cluster it reads the file, and
opens no store. There a run whose client has died has no revision, so after 3 s the view works the summary out from the parts.

**Test.** `test_live_answers.py::test_a_view_that_missed_a_loss_ends_with_it` and `test_without_a_cluster_a_view_that_missed_the_end_has_the_last_counts`.

**A changed test.** `test_status_shows_each_run_of_a_cluster_in_turn` waited for the word `ended` in place of a verdict. It now requires the result's verdict.

**Cost.** `status --view` reads `ended` once the result is made, and no longer when the hosts finish.

## The view kept `valid` for a run whose hosts had all crashed

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** Every host was killed and started again, and the result was `incomplete`. The view still read `no answer`, over a `valid` summary with every host up.

**Cause.** A run that no host had seen through was final for the view, which never looked for its result.

**Fix.** It goes on looking, and ends with the result.

**Test.** In `test_view.py`, `test_status_does_not_take_a_crash_for_an_end` and `test_status_does_not_take_an_unseen_restart_for_an_end`. They required `no answer` for good.
They now require that the host is down from the first, and that the view ends `incomplete`.

**Cost.** The view asks the hosts twice a second until that run has a result, or the next starts.

## After a short cut near a run's end, the view's counts for pairs are short

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `status --view` was cut from a host for 1.5 s, a second before the end. A pair's count stayed at about 400 of 501.

**Cause.** After a failure the view waited 1 s before it asked that host again, and gave up if the run ended meanwhile. Nor would a host that had finished give the header that the view asks for first.

**Fix.** A host marks the last piece of its feed, and gives its last run's header after the end too. `status --view` asks each host of a cluster until it has that piece, or the next run starts.
`run --view` asks each once more before it exits.

**Test.** `test_live_answers.py::test_a_view_that_was_cut_from_a_host_at_the_end_has_every_packet`.

**Cost.** One more field in protocol 7. A silent host holds up the end of `run --view` by up to a second more.

## The live view missed a run's last moments

**Found by** a whole run of the tests, in which `test_an_ended_page_gives_the_throughput_of_the_runs_last_second` failed once.

**How it showed.** The ended page's last rate differed from the result's. A view that was paused over the end of a run never counted the last packets in `/metrics`.

**Cause.** The view asks each host four times a second, and a host answered only while the run was going. What came after the last question was never read. That this also caused the one failure is inferred, not shown: it did not come again.

**Fix.** A host keeps the live feed of its last run, and the view asks once more as it stops. The cost is that feed's memory, until the next run ends.

**Test.** `test_a_view_that_wakes_after_the_end_has_every_packet` in `tests/system/test_view_at_the_end.py`, which fails without the fix.

## The view said `no answer` while two hosts of three answered

**Found by** an independent check run by a model (its `history` part).

**How it showed.** One host fell silent during a run. At the run's end the view read `no answer` for about a second, though the other two answered at once.

**Cause.** Once no host that answers is in the run, the client waits 2.9 s in all for the silent ones. The view heard nothing meanwhile, and calls 2 s of that silence.

**Fix.** If a host of the side that is up has finished the run, the view is told before the long wait. It reads `waiting`, and names the silent host. An answer from a host that had no part in the run does not count: the run's own hosts may only be slow.

**Test.** `test_live_answers.py::test_a_view_does_not_say_no_answer_as_a_run_ends_without_a_silent_host`.

**Cost.** None.

## After `cluster down`, the view stayed at `saving`

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** `cluster down` was given during a run. In 5 of 10 tries `status --view` read `saving` for good.

**Cause.** [An earlier fix](#a-view-that-missed-a-runs-end-keeps-an-old-verdict) made the view wait for the saved result. The hosts were gone before it had read that, and with none in reach it looked no further.

**Fix.** It looks even then. If it had seen the hosts finish, it reads `ended`, and says that its summary is the last that it heard. If not, it reads `no answer`. It shows the result once a host is back.

That missed one case. If the last host to answer said that it had left the run, and then none answered, the view went on asking and stayed at `saving`. It now reads `no answer` there too.

**Test.** `test_a_view_ends_though_the_hosts_go_before_it_has_the_result` and `test_a_view_stops_saying_saving_if_the_last_host_that_it_heard_had_left_the_run` in `tests/system/test_live_answers.py`.

**Cost.** None.
