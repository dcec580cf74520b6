# A figure was worked out apart from the model

Tables, `explain`, `check` and the API each derived rates, waits and paths by a simpler rule than the engine's. When the model gained cells, disciplines and live changes, those rules stayed behind.

The rule is that a figure describes what the packets met. [The result's page](../../docs/result.md) defines the tables.

## `bench/run` ended in a traceback on a scenario with busy cells

**Found by** an independent check run by a model, whose part was to time the fixes.

**How it showed.** `bench/run offline --scenario busy-cells` ran the scenario, and then ended with `KeyError: 'rate'`.

**Cause.** After every run the harness works out the packets that the scenario asked for. It took every traffic entry to have a `rate`, and a cell's has `busy`.

**Fix.** With a busy cell that figure is unknown. Only the search for honest and usable load needs it, and there such a run does not count.

**Test.** `test_a_cells_traffic_leaves_the_load_asked_for_unknown_and_the_run_uncounted` in `tests/system/test_bench.py`.

## `buckets.csv` left out the endpoints' own links

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's own link dropped packets, and `buckets.csv` showed a route with no drops. The manual says that it has the buckets that real packets pass.

**Cause.** The table [was made for the sky](../watching-buckets.md), and only routers and cells were watched.

**Fix.** `QueueWatch` (`src/dataplane/queue/`) writes the rows of an endpoint's link, in or out of a cell, and of the cell itself. The report plots them with the others.

**A wrong turn.** At first only the manual was changed, to say which buckets the table had. That weakened the promise and fixed nothing.

**Cost.** With `record.buckets`, two more rows in each epoch for each pair.

**Test.** `test_an_endpoints_own_links_have_rows` in `tests/system/test_path_buckets.py`.

## A cell's row in `buckets.csv` had more drops than packets

**Found by** a model's reading of the code.

**How it showed.** Under `head_drop`, three large packets displaced 15 small ones that had come in the epoch before. One row had 60 packets and no drops, and the next 3 packets and 15 drops.

**Cause.** A drop was counted in the epoch in which it happened, but the row is about the packets that came in its epoch.

**Fix.** A cell holds each row until its packets have gone, and counts a drop in the row of the packet's arrival.

**Cost.** A host that dies loses the rows that it held.

**Test.** `test_a_drop_counts_in_the_row_of_the_epoch_in_which_the_packet_came` in `tests/system/test_cell_waits.py`.

## A cell's queue was in no table

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** Packets waited in a cell while `buckets.csv`, `links.csv` and the report showed no queue.

**Cause.** Only satellites' and gateways' buckets were watched.

**Fix.** A cell has rows in `buckets.csv`, and `links.csv` gives a member's backlog in it.

**Test.** `test_buckets_and_links_show_the_cell` in `tests/system/test_cells.py`.

## `links.csv` left out what `burst` adds to a traced link in a cell

**Found by** an independent check run by a model, in which three such cells carried 3 to 12% more than the column gave.

**Cause.** A link that always has a packet gains nothing from its `burst`, so no rate counted it. But a cell holds a link back while its trace is the faster. The link then earns tokens, and spends them each time that the trace dips.

**Fix.** [The walk that gives the rate](cells-guessed-ahead.md#linkscsv-gave-a-bursty-traces-whole-rate-though-a-cell-cuts-it) keeps tokens, and so does a Mahimahi trace from `skein path`. No packet's fate or time changes.

What the link has at an epoch's start can depend on many earlier steps. Each step adds to the tokens or takes from them, between none and `burst`, so going back a step narrows the range that they can be in. The search ends when that range is one value, or after 1,000 steps. A gap ends it at once.

**Options that were not built.** Counting tokens in the epoch that earns them needs no search, but that epoch's rate is already the cell's, so they would be cut off. Beginning the walk of packets far enough back gives the same answer as the search, for many turns a step.

**Two short cuts that were wrong.** The rate was at first never given as more than the cell's. But packets that had their turns before a burst leave on top of that, so an epoch that lay wholly in a burst was up to two packets short, with or without `burst`.
With epochs of 20 ms, and 30 ms bursts through a cell of 20 Mbit/s, that was 4% in all. The test was then given epochs of 100 ms, which hid it. The cap is gone, and the test has both lengths.
Any token spent also made the rate the cell's, so 14 Mbit/s in a cell of 15 read 7% high in epochs of 5 ms. It is now what the link sends.

**What is left.** In epochs of 5 ms, which hold a few packets each, the mean of six cases was up to 2.5% out.

**Test.** `test_links_and_path_count_what_a_burst_adds_to_a_trace_in_a_cell` in `tests/system/test_traced_members.py`: five traces, each with three sizes of burst.

## `check` missed the backlog of a cell's uplink

**Found by** an independent check run by a model (its `core` part).

**How it showed.** For an overloaded cell with the `starlink` preset, `check` gave a delay of under 0.1 s where the run had seconds, and far too little memory.

**Cause.** Going up, a cell's packets wait in its members' own queues. The estimate still limited them by the cell's `queue`, and counted no packet that a cell
holds.

**Fix.** It uses the members' queues, lets them fill during the run, and counts what they then hold.

**Test.** `test_check_foresees_the_backlog_of_a_cells_uplink` and `test_check_counts_the_memory_of_a_cells_backlog` in `tests/system/test_long_backlogs.py`.

## `explain` said that a queue was full when CoDel dropped the packet

**Found by** an independent check run by a model (its `core` part).

**How it showed.** TCP sent about 3,350 packets in all through `fq_codel` with a queue of 10,000, which could never fill. Of a packet that CoDel dropped for its wait, `explain` said that the queue "had no room for it", in 2 runs of 2. That leads a user to enlarge the queue. `packets.csv` could not tell the two kinds of drop apart either. The report's loss bursts had the same words, and so had a drop for a wait of over 60 s, at any bucket.

**Cause.** A packet's record named the bucket that dropped it, but not the rule. `cause_of_loss` in `src/results/report/wording.cc` had one wording for all.

**Fix.** `packets.csv` has a last column, `drop_rule`: `no_room`, `codel` or `wait_limit`. `explain` and the report word each. Of an earlier release's result, which has no rule, they say only that the queue dropped the packet.

**Not taken.** A new `detail` would have needed a new part format, broken programs that know the details of 0.3.0, and made replays of stored results differ.

**Cost.** One byte in each packet's record, before compression.

**Test.** `tests/system/test_drop_rules.py` has each rule, in and out of a cell, and the long wait at a satellite and an antenna.

## `explain` showed a wait in a queue as a link's delay

**Found by** an independent check run by a model (its `study` part).

**How it showed.** 294 ms in a cell's uplink, or 1.2 s behind an antenna that then turned away, was in the column `delay`, and another hop was marked as the longest wait.

**Cause.** Neither wait was in a row of `hops.csv`, and `explain` took every gap between rows for the delay of a relaying gateway.

**Fix.** A cell's wait is now in its hop. Only a gap at a relaying gateway is delay, and no more of it than the packet's propagation has left over. The rest is the next hop's wait. This also holds for stored results.

**Test.** `tests/system/test_delay_causes.py`.

## `links.csv` and `explain` ignore a cell's rate

**Found by** an independent check run by a model (its `core` part).

**How it showed.** In a cell of 5 Mbit/s, `explain` gave a backlog "with a rate of 200 Mbit/s". The API said 5.

**Cause.** A member's row in `links.csv` had its own link's rate, beside a backlog that was timed at the cell's.

**Fix.** The row has the lesser of the two, as the API does.

**Test.** `tests/system/test_cell_tables.py`. `test_random_cells.py` took the links' own rates from that table, and now takes them from a run with a vast cell.

## `explain` listed old requests in place of a window's handovers

**Found by** an independent check run by a model (its `core` part).

**How it showed.** After twenty steering requests, `explain --between` showed only those, though each had long been replaced.

**Cause.** A request with no end was taken to last for ever, and the list was cut after its oldest twenty lines.

**Fix.** Such a request ends at its endpoint's next. Events from before the window get only the lines that are left.

**Test.** `test_earlier_events_do_not_crowd_out_those_of_the_time` in `tests/system/test_explain_and_report.py`.

## `explain` did not name the event that had lost a packet

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** A packet that was lost near an event's end was explained with no event.

**Cause.** Events hold for whole epochs, and `explain` went by the times as they were written.

**Fix.** It and the report use the times at which an event was in force.

**Test.** `Report.EventsHaveTheTimesAtWhichTheyWereInForce`.

## `explain` left out the wait at the node that lost a packet

**Found by** an independent check run by a model.

**How it showed.** A packet waited in a satellite's own queue, and the link after it then had no room. `explain` gave the right time for the drop, but marked a far shorter wait at an earlier hop as the longest.

**Cause.** `hops.csv` has a row for each link that was crossed, so the last wait of a lost packet is in none. The same held for any packet that was lost after a wait, in a cell or at a `down` too.

**Fix.** The table ends with a line `lost at NODE`, whose wait is from the last arrival to `due_ns`. It needs nothing new in a result, so earlier releases' results have it too.

**Test.** `test_the_wait_at_the_node_that_lost_a_packet_can_be_its_longest` in `tests/system/test_delay_causes.py`.

## An idle cell is blamed for its member's own drops

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A member overflowed its own uplink of 1 Mbit/s. `buckets.csv` put every drop down to its cell of 1 Gbit/s, and `packets.csv` none.

**Cause.** The cell's row counted any `queue_full` among its members.

**Fix.** It counts those with the detail `cell`.

**Test.** `tests/system/test_cell_tables.py`.

## `/link` gave 200 Mbit/s inside a cell of 20

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** An application that took its bitrate from the API sent ten times what could pass.

**Cause.** The API read only the endpoint's own link.

**Fix.** `/link`, notices, `/satellites` and `skein sky` give the lesser of the link's rate and the cell's in that slot.

**Test.** `NoticeTruth.RatesAreTheLesserOfTheLinksAndItsCells`.

## The lockstep test ignored the short lookahead of cells

**Found by** an independent check run by a model (its `history` part).

**How it showed.** With one cell and 4 ms of round trip between two machines, the test reported 3.84 ms of lookahead and chose exact order. The run went at half
speed, and was stopped as behind.

**Cause.** The test worked out its lookahead without the limit that cells set, which the run itself has.

**Fix.** It takes that limit from the same `CellPlan`.

**Test.** `test_the_lockstep_test_has_the_lookahead_of_a_scenarios_cells` in `tests/system/test_cells_in_clusters.py`.

## A member's backlog left out the packet that was being sent

**Found by** a model's reading of the code.

**How it showed.** A member of a cell had 70 ms of a packet left to send as a slot began, and `links.csv` gave a backlog of 0. If the cell was the slower of the two, it did so at any epoch.

**Cause.** The backlog counted bytes that had not been put on the member's link. A slot's start puts a packet on the link before the sample is taken, and the rest of a turn was never counted.

**Fix.** The backlog is now [the time that those packets really took](cells-guessed-ahead.md#a-fair-cell-kept-packets-for-three-times-its-queue-and-gave-a-wrong-backlog).

**Test.** `test_the_packet_that_is_being_sent_is_part_of_the_backlog` in `tests/system/test_cell_waits.py`.

## `links.csv` lacked epochs for members whose cell's host was lost

**Found by** a model's reading of the code.

**How it showed.** The host that kept a cell was killed. A member on a host that stayed up had no row for the epoch before the next host took over, in 2 runs of 2.

**Cause.** Only the cell's keeper wrote its members' rows, as only it knows their backlogs.

**Fix.** A member's own host also writes a row for each epoch, if it does not keep the cell. The merge uses that row only where the keeper's is missing, and leaves its backlogs empty. Stored parts have no such rows, so they merge as before.

**Cost.** One more record in each epoch for such a member.

**Test.** `test_a_members_link_is_recorded_once_an_epoch_after_its_cells_host_is_lost` in `tests/system/test_random_cells.py` now asks for every epoch, where it asked only for the last five.

## `/metrics` counted jitter as queueing

**Found by** an independent check run by a model (its `study` part).

**How it showed.** An idle link with 7 ms of jitter read as 3.5 ms of queueing, where `explain` gave 0.02.

**Cause.** A packet's wait includes its jitter, and was exported whole.

**Fix.** Jitter is a cause of its own, and the causes still add up to the delay.

**Test.** `test_the_metrics_keep_jitter_apart_from_queueing` in `tests/system/test_delay_causes.py`.

## Paths were shown that no packet could take

**Found by** an independent check run by a model.

**How it showed.** After `skein event node=server down=true`, `paths.csv`, the report and the live view went on giving a path from that server. They also gave one to an endpoint whose host was lost. The view never said that a server was down.

| cause | fix |
|---|---|
| `explain_no_path` read the calendar that the run began with, which has no live change. Terminals and gateways escaped, as their links are gone from the slot. A server's is in no slot | It reads the epoch's own calendar |
| The log takes a lost host's satellites down, some time later, and never its endpoints | A host shows no route through a node of a peer that it has cut. The view drops what a lost host last said |
| A link that loses everything, or is in an outage for the whole epoch, still has a route | Such a route is not shown, and `skein path` says why |
| The report drew each other pair's last path before the slider's time, or its first, however far off | It draws only samples of that instant |

One rule now decides for both the records and the view. Each host also tells the view which endpoints are down.
`skein path` has all changes in its calendar from the start, and the API reads the epoch, so neither had the first bug.

**Considered.** Filtering `paths.csv` in the merge would have needed each satellite's host at each time, and would not have mended the view.
A row for "no path" would break programs that expect a node in every row.

**A second check,** by a model that had written none of this, found two more kinds. `PathSampler` now holds the whole rule: a sample names a route that a packet could take at its time.

| cause | fix |
|---|---|
| A host is cut after 2 s of silence, and in loose order its peers run on. A host that was paused at 2.1 s was on the paths of 3 s and 4 s | A sample is written only once every peer has passed its time, and dropped if one of its hosts is cut first. The live view cannot wait, and shows the route until the cut |
| A sample in an outage of 7 ms showed a path that `skein path` denied. One in an outage of over an epoch was left out, so a pair whose outages fell on whole seconds had no paths, and no busiest links | The sample is taken as the outage ends, also one of a trace's losses |

Leaving out every sample in an outage would be simpler, but slots begin on whole seconds, just where samples fall.

**Tests.** `test_open_paths.py`, `Describe.RecordsTheRoutesOfPairsThatSent`, `Describe.ARouteIsOpenOnlyIfAPacketCouldTakeIt` and `LiveHistory.WhatALostHostSaidOfThePresentLapsesWithIt`.

### Smaller faults of the pages

| fault | fix |
|---|---|
| The line of lost endpoints came after those on lateness, where the banner's box cut it in half | It comes first |
| At 390 px, columns of fixed width left the names none | The tables have a least width, and scroll sideways |
| The pages rounded a share over 99% down, and the command to the nearest, even to 100% | Both round to the nearest hundredth, and give 100% only for the whole |
| A disconnected page called its hosts `up` | They are `unknown` |
| The exported map had no title | It names the pair and the time |

`test_page_figures.py` and `test_report.py` have their tests.

## `report ID` left out every loss burst

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** The page for a run's id had no bursts, where the one for its folder had.

**Cause.** A stored run was written out as an excerpt with no packets' rows, and the bursts are read from those.

**Fix.** It is written out with them.

**Test.** `test_a_stored_runs_report_is_its_folders` in `tests/system/test_explain_and_report.py`.

**Cost.** It needs temporary room for `packets.csv`.
