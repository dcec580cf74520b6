# One moment, or a mean, stood for the whole run

A height, a place, a rate or a set of links was worked out once, or averaged, and then used for all of the run.

The rule is to ask for whatever varies at the time to which the answer applies.

## A bucket with a burst carried many times its traced rate

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A link with a burst of 15 kB carried 750 kB in 5 s through a trace that allows 75 kB.

**Cause.** A bucket's tokens are the time for which it has been idle, and that time was valued at the present rate. So it was full after each gap or slow step.
Events and drawn rates did the same to every kind of bucket.

**Fix.** `RateSchedule::start_for` sums what the bucket earned at each earlier rate. The quick paths leave a bucket to it for as long as a burst takes after
each change. In a run with bursts, a change that is over is remembered for 60 s, so that it leaves the tokens that a planned event does.

**Test.** `test_tokens_are_earned_at_the_rate_of_their_time` and `test_a_change_of_rate_leaves_the_tokens_that_an_event_does` in
`tests/system/test_events_side_by_side.py`, and the plain model in `tests/system/test_queues_at_link_changes.py`.

**Cost.** Past skies are not kept, so tokens from before a change are valued at the present elevation. Each live change takes longer while those of the last
minute are kept.
[Measured with the other fixes](../logs/cost-of-fixes.md), Halyard, which has no trace, is no slower on one host, within the runs' spread.

## A large burst under a fine trace made a run fall behind

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files).

**How it showed.** With steps of 1 ms, a burst of 1 MB and 3,000 packets a second, the run was stopped as behind.

**Cause.** The fix for [tokens under a trace](#a-bucket-with-a-burst-carried-many-times-its-traced-rate) looked up every step that the burst spans, for each packet.

**Fix.** Each thread keeps a bucket's past steps, and only sums them again.

**Test.** `tests/system/test_burst_cost.py`. The plain model in `tests/system/test_queues_at_link_changes.py` checks the answers.

## A catalogue's links decay under dilation

**Found by** an independent check run by a model (its `core` part).

**How it showed.** The same sky lost 99% of packets when dilation reached it, and 31% when an offset did.

**Cause.** Planes and neighbours are found once, and the satellites then drift apart.

**Fix.** Each shell of a catalogue finds its planes and links again after every hour of orbit time. The case now loses 29.5% by dilation, and 30.1% by an offset. An event may name any two satellites of such a shell.

**Test.** `test_links_follow_the_satellites_as_they_drift` in `tests/system/test_ageing_catalogues.py`.

**Cost.** A run of a catalogue that covers over an hour of orbit time has other links from then on. Which shell a satellite is in, and the hosts' shares, still go by run time 0.

## A cell stretched a link that had grown short

**Found by** an independent check run by a model (its `core` part).

**How it showed.** Under an eccentric orbit that started at apogee, a member's link at perigee was over three times too long, under `valid`.

**Cause.** No member's link is shorter than the least delay to the ground, which cells use as lookahead. That came from the satellites' heights at time 0.
Synthetic downlinks used the same figure at a handover.

**Fix.** It comes from the lowest perigee at either end of the run, less 30 km for the periodic terms.

**Test.** `test_a_satellite_that_sinks_is_as_near_to_a_cell` in `tests/system/test_cell_links.py`.

**Cost.** With element sets, hosts have a little less lookahead at a slot's start and in cells. If a satellite decays during the run, they have the least that
there is.

## `check` misses a later phase that overloads a link

**Found by** an independent check run by a model (its `study` part).

**How it showed.** It said that nothing was lost, and the run lost 34%.

**Cause.** One moment is previewed, chosen by packets, which suits the cost in cores and not the links.

**Fix.** Each phase is modelled from its own sample of flows. Each loss, link, satellite and cell is given in the phase that makes it worst, and so is memory. Ranking the moments by bits would not have done: a light phase can overload a slow link of its own.

**Test.** `tests/system/test_check_phases.py`.

**Cost.** `check` takes up to a few seconds more with many phases. Past that budget it leaves out the lightest, and says how many.

## A satellite that decays in mid-run may get no warning

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** A run of 20 s was warned, and the same run for 40 s was not.

**Cause.** SGP4 is asked only at the run's last moment, and near apogee it gives a position again.

**Fix.** The warning, the screening and the run all ask `Sgp4::fate_by`, which judges the whole orbit: see [the same cause at the start](#a-later-start-flies-a-satellite-that-has-decayed).

**Test.** `test_an_object_that_has_decayed_stays_down_and_a_run_that_sees_it_is_warned` in `tests/system/test_ageing_catalogues.py`.

## A later start flies a satellite that has decayed

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** It was refused at one start, and flew from a few minutes later.

**Cause.** SGP4 was asked only at run time 0. It refuses a sinking object only near its perigee. It calls one diverged for only part of each orbit too.

**Fix.** `Sgp4::fate_by` judges by the orbit's extremes. An object has decayed once its mean perigee is under 20 km, which is more than the periodic terms can take off it.

**Test.** `test_an_object_that_has_decayed_stays_down_and_a_run_that_sees_it_is_warned` in `tests/system/test_ageing_catalogues.py`.

**Cost.** Such an object goes down a little sooner than SGP4 first puts it underground. Of one real catalogue's 16,032 objects, 47 are now left out, where 44 were.

## A traced gap vanished from an exported Mahimahi trace

**Found by** an independent check run by a model (its `study` part).

**How it showed.** A gap of 80 ms had chances to send all through it.

**Cause.** A path had one rate for its epoch, which was the trace's mean.

**Fix.** The export follows the trace in each millisecond. A slower link on the path caps it, through a queue of 10 ms.

**Test.** `test_an_exported_trace_keeps_a_traced_gap` in `tests/system/test_path.py`.

**Failed tries.** The lesser of the two rates in each millisecond would lose most of a bursty trace behind a slower link, so it was not built.

## An exported trace sent through a span that loses everything

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `path --format mahimahi` and `rate` gave the full rate through a hole taken as an outage, a traced loss of 100%, and an event with that loss. A traced rate of 0 was printed as 1, which an earlier check had suspected.

**Cause.** A path knew of rates and handovers, but not of loss. [The earlier fix](#a-traced-gap-vanished-from-an-exported-mahimahi-trace) covered only gaps with no rate.

**Fix.** A path is silent while an end has no rate or loses every packet, by the engine's order: an event, then a trace, then the usual loss. The export follows a traced loss in each millisecond.

**Test.** `test_exports_are_silent_while_a_link_loses_everything` in `tests/system/test_path.py`.

## `paths.csv` had a moving endpoint where it started

**Found by** reading every use of a terminal's fixed place, while fixing [a bug of the same kind](#a-moving-endpoint-had-a-satellite-only-while-one-was-near-where-it-started).

**How it showed.** A plane over Germany was at 78 N in each row of `paths.csv`, so the maps drew its link from there. Its delays were right.

**Cause.** `describe_path` asked for the terminal's place without the epoch.

**Fix.** It gives the epoch. Paths are written during the run, so stored results keep their values.

**Test.** `test_a_sampled_path_has_a_moving_endpoint_where_it_then_was` in `tests/system/test_tracks_and_gaps.py`.

## The `starlink` preset's uplink is too fast

**Found by** an independent check of 0.3.0, run by a model.

**How it showed.** The WetLinks measurements have medians of 13 to 17 Mbit/s. The video call's table is also of an older preset.

**Cause.** The uplink was fitted to one trace, of nine slots of one fast terminal.

**Fix.** It is 11 to 22 Mbit/s. The mean is near Ookla's median of 16.9 for the United States in 2025, and the spread is still that trace's. The TCP table and the video call's were measured again, and the call's conclusion stands. A stored scenario has its preset's values written out, so it keeps them.

**Test.** `tests/system/test_preset_rates.py`.

## A sweep checks only its first seed against the sky

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** The sweep tried that run three times, and exited with 2.

**Cause.** The check assumes that a seed cannot make a scenario impossible, but a range for `time.offset` can.

**Fix.** The plan holds every run's events against its own sky, and every drawn offset against the shells. The refusal names the seed.

**Test.** `test_a_sweep_checks_every_seeds_sky_before_it_starts` in `tests/system/test_early_refusals.py`.

**Cost.** Planning builds each such sky once, without its synthetic terminals.

## A moving endpoint had a satellite only while one was near where it started

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A flight from Alaska to Seattle under a 53 degree shell never had a link, with satellites overhead, and the run was `valid`.
Adding or removing an idle endpoint in Europe turned the fault on and off.

**Cause.** Endpoints choose satellites by a search down a tree of their places, which skips a branch once no satellite is near it. A moving endpoint
is in the tree at its first point. The leaf knew that, and offered it the whole sky, but the search never reached the leaf. Which other endpoints
shared the leaf decided how wide it was.

**Fix.** Moving endpoints choose outside the search. Every other use of a terminal's fixed place was then read, which found
[one more](#pathscsv-had-a-moving-endpoint-where-it-started).

**Test.** `test_a_moving_endpoints_link_does_not_depend_on_where_others_stand` in `tests/system/test_tracks_and_gaps.py`.
