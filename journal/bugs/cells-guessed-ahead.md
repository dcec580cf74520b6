# A cell guessed at what its members would do

A cell first held no packets, and guessed each one's time. Its later rules still guessed at waits, without regard to a member's own link, outages or packet sizes.

Today each member has a queue, and the cell [sends one packet at a time](../../src/model/README.md#cells), at its rate of that moment. [The design](../cells.md) has the options.

## `links.csv` gave a bursty trace's whole rate, though a cell cuts it

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A Mahimahi trace had 10 lines in every tenth millisecond, which is 12 Mbit/s. Its endpoint, alone in an idle cell of 30 Mbit/s, got 4.8 Mbit/s in 2 runs of 2. `links.csv` said 12, and there was no warning. A smooth trace in the cell got 12, and so did the bursty one with no cell. The API and `skein path` had the same fault.

**Cause.** Only two packets can have had their turns when a burst begins. A burst carries those and what the cell sends while it lasts, and its other lines go unused. The cut is right: a cell never passes its rate, and no packet leaves in a trace's gap. But `rate_within_cell` held only the trace's mean over the epoch to the cell's rate.

**Fix.** `src/model/topology/rate_within_cell.cc` takes full packets through the cell's turns and the trace's steps for one epoch, and subtracts what the link left unused. `links.csv`, the API's link, satellites and notices, and `skein path --format rate` all use it. A Mahimahi trace from `skein path` cuts each burst to within half a packet of that. No packet's fate or time changes.

**Tries that failed.** The mean of the lesser of each step and the cell's rate leaves out the two packets that are ready. On paper it gives 3 Mbit/s here, and 1.25 for one line every 4 ms in a cell of 5, which really gets all of its 3. A walk that began only a few turns before the epoch found one packet too many in each epoch: a burst that has come before leaves a packet half done. It now begins eight steps of the trace earlier.

**Cost.** For a traced member of a cell, each epoch takes a few steps for each packet that its bursts could carry. Long steps are skipped over. Smaller packets get less than the rate that is given, as the two that are ready hold fewer bytes.

**Test.** `test_links_gives_the_rate_that_a_trace_gets_in_an_idle_cell` in `tests/system/test_traced_members.py` compares the column with what seven traces carry, each way, to within 2%. `test_path_gives_the_rate_that_bursts_get_in_a_cell` is beside it.

## A held outage overflowed a cell's uplink

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** Packets that an outage held were dropped by the cell when it ended, though a plain link lost none.

**Cause.** They reached the cell's queue all at once, after the terminal's own.

**Fix.** Going up, packets wait in the terminal's queue until the cell serves them.

**Test.** `test_with_the_usual_queues_a_held_outage_loses_nothing_going_up` in `tests/system/test_cells.py`, and the comparison with the plain model of `reference_cells.hh`.

**Failed tries.** [Three rules](../cells.md#the-scheduler) for what an outage may hold each lost packets, or built a queue of 2 s.

## A cell judged a traced member by its whole run's mean

**Found by** an independent check run by a model (its `model-fixes` part, and its `core` part apart from that).

**How it showed.** Rows of a trace that came after all traffic changed the answer: waits of 114 ms in a cell with a queue of 50 ms, 2.35 Mbit/s of a share of 4, or 163 false drops.

**Cause.** The fixes for [small packets](#small-packets-lose-their-share-of-a-cell) and [slow members](#a-slow-members-backlog-makes-others-lose-packets-in-an-idle-cell) read the member's limiter, which under a trace has the mean that sizes its queue. So did the backlog in `links.csv`. The long waits were new with the second fix. The plain model has no traces.

**Fix.** All three ask `TracedPace`, which reads the trace from the present moment. The link's own look ahead would have been less code, but it reads coming events, so a live change would differ from a planned one.

**Test.** `test_a_traces_later_rows_change_nothing_in_a_cell` in `tests/system/test_traced_members.py`.

## A cell kept a sent packet through a trace's next gap

**Found by** an independent check run by a model (its `core` part).

**How it showed.** With a Mahimahi line every 48 ms, pings of 1,500 B took 90 ms in an idle cell, and 44 ms outside it or with one byte less.

**Cause.** Such a packet is done at the first instant of the gap, and the cell held whatever was due to leave in a gap.

**Fix.** A packet is held only if the gap began before it was done.

**Test.** `test_a_packet_that_uses_up_a_mahimahi_line_leaves_with_it` in `tests/system/test_traced_members.py`.

## A full cell fell silent for 52 ms after an outage of 1 ms

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** It carried about 5% too little with one such outage a second.

**Cause.** A cell held no packets. It fixed each one's time as it joined, by a guess at what would follow. Packets that the outage lost kept their turns.

**Fix.** Each member has a real queue, and [one scheduler serves them](../cells.md#the-scheduler). It never idles while it can reach a member that has a packet.

**Test.** `test_a_cell_serves_all_that_it_can_reach_and_no_more` in `tests/system/test_cells.py`, and the comparison with the plain model of `reference_cells.hh`.

**Cost.** A small cell takes twice the processor time, and hosts [see less far ahead](../cells.md#who-keeps-the-packets).

## A cell's queue kept the rate of an earlier slot

**Found by** an earlier independent check run by a model.

**How it showed.** When a cell drew a new rate, its queued packets kept the times that the old one had given them, and a full cell fell silent.

**Cause.** A packet's time in the cell was fixed as it joined, at that slot's rate.

**Fix.** [Cells hold their packets](../cells.md), and time nothing past the present epoch.

**Test.** `test_a_backlog_is_sent_at_each_slots_rate` in `tests/system/test_cell_links.py`.

## A cell worked on while all its members had no link

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** With every member out for 3.6 s of 10, the cell carried nearly as much as with no outage.

**Cause.** A cell held no packets. It fixed each one's time as it joined, by a guess at what would follow. The guess knew nothing of outages.

**Fix.** Each member has a real queue, and [one scheduler serves them](../cells.md#the-scheduler). It serves no member that is in an outage.

**Test.** `test_a_cell_serves_all_that_it_can_reach_and_no_more` in `tests/system/test_cells.py`, and the comparison with the plain model of `reference_cells.hh`.

**Cost.** A small cell takes twice the processor time, and hosts [see less far ahead](../cells.md#who-keeps-the-packets).

## A cell sent through its members' outage

**Found by** an earlier independent check run by a model.

**How it showed.** A full cell of 20 Mbit/s, whose members were all in a held outage for half of each slot, still carried its whole rate down.

**Cause.** A cell's downlink was a bucket in front of the members' links. It fixed each packet's time as that joined, and knew nothing of who could be reached.

**Fix.** [Cells hold their packets](../cells.md), and give a turn only to a member that is in no outage.

**Test.** `test_a_cell_serves_all_that_it_can_reach_and_no_more` in `tests/system/test_cells.py`, and `tests/system/test_random_cells.py`.

## A fair cell wasted the share of a member whose link had faded

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** Of two members in a cell of 10 Mbit/s, one faded to 1. The other got 5, not 9.

**Cause.** A cell held no packets. It fixed each one's time as it joined, by a guess at what would follow. Shares took no account of members' own links.

**Fix.** Each member has a real queue, and [one scheduler serves them](../cells.md#the-scheduler). A member may have one packet on its link and one more turn, and the others get the rest.

**Test.** `test_a_cell_serves_all_that_it_can_reach_and_no_more` in `tests/system/test_cells.py`, and the comparison with the plain model of `reference_cells.hh`.

**Cost.** A small cell takes twice the processor time, and hosts [see less far ahead](../cells.md#who-keeps-the-packets).

## A packet's cost grew with its cell's members

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** The same traffic took 0.25 s of processor time among 11 members, and 6.2 s among 1,000.

**Cause.** Each packet's time was guessed from a sum over all members that had sent lately.

**Fix.** Each member has a real queue, and [one scheduler serves them](../cells.md#the-scheduler). The next member comes from a heap, and the two cases take 0.49 s and 0.51 s.

**Test.** `test_a_traced_member_of_a_vast_cell_has_the_burst_of_a_lone_terminal` in `tests/system/test_random_cells.py` runs a vast cell. No test asserts the time, and `bench/scenarios/busy-cells.toml` measures it.

**Cost.** A small cell takes twice the processor time, and hosts [see less far ahead](../cells.md#who-keeps-the-packets).

## A fair cell gave a member with small packets a fifth of its share

**Found by** an independent check run by a model (its `core` part).

**How it showed.** 101 members shared 10 Mbit/s. One that offered 80 kbit/s in packets of 100 B lost a quarter, and one that offered 240 got 21 of its 99.

**Cause.** [The rule that drops a late packet at its turn](#a-fair-cell-kept-packets-for-three-times-its-queue-and-gave-a-wrong-backlog) spared only the first of a queue. When a round outlasted the cell's `queue`, each member kept one packet a round, whatever its size.

**Fix.** A member may always keep as many bytes as the largest packet that the cell has sent.

**Cost.** Those packets may wait for a round, as one large packet could already.

**Test.** `test_small_packets_get_their_share_though_a_round_outlasts_the_cells_queue` in `tests/system/test_cell_waits.py`, and the plain model.

## A fair cell kept packets for three times its `queue`, and gave a wrong backlog

**Found by** an independent check run by a model (its `core` part).

**How it showed.** One download went through a default cell that was 80% busy, with a `queue` of 50 ms. Its median wait was 81 ms, and its longest 171. With the `starlink` preset's outages, `links.csv` and `explain` gave a backlog of 870 ms in a run whose longest wait was 208 ms.

**Cause.** Both took a wait to be the member's backlog times the number of members that had a packet at that instant. Light neighbours mostly have none, so a flood got in. After an outage each has a few, and counted as a whole share.

**Fix.** Under `fair`, a packet that has really waited too long is dropped at its turn. Only time in which its member was ready for a turn counts. A packet is spared where another promise holds: behind an outage, after a fall in the cell's rate, and at the head of an empty queue. The backlog in `links.csv` and `buckets.csv` is no longer a guess. A row is written once its packets have gone, with the time that they took (`src/dataplane/queue/cohorts.hh`).
The first case now has a median of 44 ms and a longest wait of 50. The second has a backlog of 206 ms and a longest wait of 211.

**Not taken.** A better guess as the packet joins, from the member's recent share. The wait depends on packets that have not been born, so no guess can bound it.

**Cost.** It changes the model for every fair cell that is overloaded, and with that the pinned digests of `busy-cells`. A replay of an earlier release's result with such a cell differs. A host that dies loses the rows whose packets were still waiting.

**Test.** `test_no_packet_waits_longer_than_a_fair_cells_queue` and `test_a_members_backlog_is_as_long_as_its_packets_wait` in `tests/system/test_cell_waits.py`. The plain model of `reference_cells.hh` has the new rule.

## A fair cell delivered bursts at two to three times its rate

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** Five members that were each sent ten packets at once got over twenty in the time of ten.

**Cause.** A cell held no packets. It fixed each one's time as it joined, by a guess at what would follow. Each burst was timed as if the others had not come.

**Fix.** Each member has a real queue, and [one scheduler serves them](../cells.md#the-scheduler). It sends one packet at a time.

**Test.** `test_a_cell_serves_all_that_it_can_reach_and_no_more` in `tests/system/test_cells.py`, and the comparison with the plain model of `reference_cells.hh`.

**Cost.** A small cell takes twice the processor time, and hosts [see less far ahead](../cells.md#who-keeps-the-packets).

## Among many members, a fair cell refused small packets that were within their share

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** 401 members shared 10 Mbit/s. One that offered 19 kbit/s in packets of 100 B got 8, of a share of 25.

**Cause.** [The last fix](#a-fair-cell-gave-a-member-with-small-packets-a-fifth-of-its-share) spared a turn's worth of bytes from the drop at a packet's turn, but not from the drop as it joins. There a member's part of the cell's queue was 156 B, against others' packets of 1,200 B.

**Fix.** Both rules spare them.

**Test.** `test_small_packets_within_their_share_pass_among_many_members` in `tests/system/test_cell_waits.py`, and the plain model.

**Cost.** One comparison as a packet joins a fair cell.

## An endpoint's `fq_codel` did nothing behind a busy cell

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** A flow of 6 Mbit/s into a cell of 4 got no ECN marks, and nothing said why.

**Cause.** The queue built up in the cell, which only dropped from its tail.

**Fix.** A cell holds each member's packets in a queue of that member's own, under its discipline, both ways.

**Test.** `test_fq_codel_marks_packets_that_wait_for_a_cell`.

## Packets for a lost host's member of a cell were put down to the cell

**Found by** an independent check run by a model (its `core` part).

**How it showed.** Of 900 packets for such an endpoint, only 430 were `host_lost`. The others were `queue_full` or `loss`.

**Cause.** They went through the cell, and only those that landed found that the host was lost.

**Fix.** Their last satellite sends them straight home, which ends them as it does for any endpoint.

**Cost.** None. The cell's other members get the turns that those packets took.

**Test.** `test_packets_for_a_lost_hosts_member_of_a_cell_are_host_lost` in `tests/system/test_random_cells.py`.

## A slow member's backlog makes others lose packets in an idle cell

**Found by** an independent check run by a model (its `core` part).

**How it showed.** In a `fifo` cell that was 15% used, one member had a download on a slow link. Another lost many of its video packets as `queue_full`, though they would have waited under 20 ms of the 50 allowed.

**Cause.** A packet's wait counted all of the others' backlogs at the cell's rate, though their own links would take little of that meanwhile. A `fair` cell made the same mistake with many slow members, since it gave each a whole share.

**Fix.** Another member counts for no more than its link can send within the cell's `queue`, and two packets. The sums are kept as members change, so a packet's cost does not grow with them.

**Test.** `test_backlogs_for_slow_links_cost_another_member_nothing` in `tests/system/test_cell_shares.py`.

**Cost.** It is still an estimate. In a `fair` cell with both fast and slow members that have backlogs, it can overstate the wait.

## Small packets lose their share of a cell

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint offered 4 Mbit/s on its own link of 5, in a fair cell of 20 with one busy neighbour. With packets of 1,500 B all arrived. With 100 B it got 2.35 Mbit/s.

**Cause.** A member could have only two packets that had had their turns. Its link sent two small ones, and then ran dry while a neighbour's large packet had the cell. The reference model had the same rule, so the oracle agreed.

**Fix.** A member may also gather as many bytes as its link sends while each other member has a turn, up to one of their largest packets. Those beyond the first two still count in its own queue, so its limit holds. A cell with one size of packet behaves as before.

**Test.** `tests/system/test_cell_shares.py` compares rates with max-min shares that were worked out separately.

**Cost.** Up to one neighbour's packet's worth of a member's bytes are past the reach of its `discipline`.
