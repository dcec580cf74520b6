# A packet's time or fate was fixed as it joined a queue

A queue was one number, which gave each packet its time as it joined. A later fade, `down` or handover then found nothing to change, or emptied the queue at the wrong moment.

Today a change [gives the same answer](../../docs/model.md#when-a-change-holds) as the same event planned ahead. A queue either [holds its packets](../changes-as-events.md) or puts the change off until it can have drained.

## `links.csv` differed with the number of hosts

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Replays of the same packets through `fq_codel` gave other backlogs on 1, 2, 3 and 5 hosts.

**Cause.** The queue was sampled once all hosts had passed an epoch's start, [but had run further](../cuts-in-a-queue.md#a-backlog-that-differed-by-hosts).

**Fix.** The queue notes its backlog as it passes each epoch's start.

**Test.** `Disciplines.ABacklogDoesNotDependOnHowFarTheQueueHasRunAhead`.

## CoDel went on dropping after its queue had been emptied

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A cell's member went down with a backlog under `fq_codel`. Seconds later, all but two packets of a small burst were dropped at once.

**Cause.** CoDel left its dropping state only when it sent a packet. A queue that a link's end emptied kept that state, and caught up on the drops that it had
missed.

**Fix.** A flow leaves that state whenever its queue is empty, also by eviction.

**Test.** `test_codel_forgets_a_backlog_that_was_lost_with_its_link` in `tests/system/test_long_backlogs.py`.

## A planned `down` freed room in an endpoint's queue before it began

**Found by** a model's reading of the code.

**How it showed.** An endpoint's full queue was draining to the satellite that it had left, and that satellite was to go down 400 ms later. From the handover on, the queue took packets that it refused with no event, or with the same change made live. The backlog in `links.csv` dipped at the handover too.

**Cause.** Under tail drop, the new link's first packet takes over the time that the doomed packets would have had. That one time also stood for all that the queue held, so their room went with it.

**Fix.** `Departures` keeps their bytes and their count until each one's cut, and the queue and its backlog add those.

**Later.** A synthetic terminal's queue [got the same rule](#a-planned-down-freed-room-in-a-synthetic-terminals-queue-before-it-began).

**Cost.** Such a queue drops more before the event, and a replay of an earlier release's result can differ.

**Test.** `test_a_down_frees_no_room_in_a_queue_before_it_starts` in `tests/system/test_queues_at_link_changes.py`, and the plain model.

## A planned `down` freed room in a synthetic terminal's queue before it began

**Found by** a model's reading of the code.

**How it showed.** A terminal's full queue was draining to the satellite that it had left, which was to go down 400 ms later. From the handover on, it took packets that it refused with no event.

**Cause.** [As it was for endpoints](#a-planned-down-freed-room-in-an-endpoints-queue-before-it-began): one time stood both for when the link is free and for all that the queue holds.

**Fix.** The endpoints' rule moved to `CutPackets` in `model/link/`, and both kinds of queue use it. It keeps the bytes that are to be lost at each time. A synthetic link keeps such a list only for a `down`, behind the bit that already sent it the careful way, so its 64 bytes of state and the plain paths are as they were.
The list goes with the queue to another host: as more values of a `Handoff` at a handover, and as more records of a move.

**Options that were not built.**

| option | why not |
|---|---|
| One more number for each queue, in place of a list | A queue can hold packets for several old satellites, which go down at different times. One number is right for the first, and a guess after it |
| Every host books every downlink, as it does uplinks | A downlink's packets are known only on its satellite's host |
| Queues that hold their packets | It is the right end, but it replaces the vector path of downlinks, and is no mending |

**What it took.** A value of a `Handoff` has 48 bits, so a synthetic queue rounds the part of a packet that was being sent to a whole byte, and a batch of over 256 kB goes as several values. No more terminals need watching at a slot's end: a batch is always lost before its link is free, so a queue that has one is handed off already.

**A first version** kept the list for every cut, an outage's too. With 10,000 overloaded terminals and an outage four times a second, that took 1.13 s of processor time against 1.02 (medians of 14, on a busy machine), mostly in allocation and cache misses. But a handover cuts every packet that comes before it, so none can pass those. Without their list it was 1.05 s against 1.03. The plain model still keeps every cut packet, and so checks that argument.
Halyard at 0.3 of its load took 4.4 to 5.1 s with the three fixes of queues, and 4.7 to 5.4 s without, with the same digest.

**Cost.** Such a queue drops more before the event. The digest of a scenario that has one changes, so a replay of an earlier release's result then differs, and names both versions. No pinned digest changed.

**Test.** `test_a_down_frees_no_room_in_a_synthetic_terminals_queue_before_it_starts` in `tests/system/test_queues_at_link_changes.py`, each way and on one and four hosts. In `handover_test.cc`, `SatellitesThatGoDownUnderATerminalsQueueEndAsInThePlainModel` takes several old satellites down while planes move at random. Its first form still passed with the list left out of a move, because no link outlasted a slot. It now fails for each of four faults that were planted in the two messages. It also found [a race between slabs](#a-slab-with-no-links-could-hand-over-a-packet-after-its-window).

## A group's live fade puts off the change that lifts it

**Found by** a check run by a model.

**How it showed.** Under the `starlink` preset, a group was faded to 1 Mbit/s. The change that lifted the fade was asked for at 8 s, and held from 56.7 s. The reply and the result both give that time.

**Cause.** A synthetic terminal's queue fixed a packet's time as it joins, so a change waited until such queues could have drained. The preset's uplink holds 4,000 packets, which take 48 s at that rate.
Once any host had seen a backlog, every such queue was taken to be full.

**Fix.** Packets that would leave over 400 ms later are [set aside and timed again](../long-queues.md), so a change to a group waits no longer than that.

**Test.** `tests/system/test_lifted_fade.py`, and `AGroupsChangesHoldSoonHoweverLongItsQueues` in `tests/unit/dataplane/engine/change_as_event_test.cc`.

## A slab with no links could hand over a packet after its window

**Found by** a new unit test of a long uplink queue, which stopped now and then with "expected that no packet comes after its window".

**How it showed.** One host had two workers, on crowded cores. The test stopped in 2 of 34 runs, both times with the same packet: it was due at an old satellite 70 µs into an epoch, and came a window late.

**Cause.** A packet that reaches its router over 50 ms ahead is held by the worker that booked it, and let go at least 12 ms before its time. By then its satellite may be another slab's. A worker's watermark leads it by the shortest link that leaves its slab, or by a whole epoch if there is none, so it could promise a time beyond a packet that it still held. Another thread had to run 90 ms ahead for that to show. Links of over 12 ms, as in a high shell, allow the same.

**Fix.** A worker's watermark leads by at most 10 ms, as a host's already did.

**Wrong guess.** The packet's time lay just after an epoch's start, so it was first taken for one that had missed its antenna as a slot began.

**Test.** `APacketThatIsHeldForAnotherSlabComesBeforeItsWindow` in `tests/unit/dataplane/engine/handover_test.cc` is that case alone. It shows the fault only when a thread is held up, so it is a weak guard: six at a time on three cores, it stopped in 4 of 257 runs without the fix, and in none of 475 with it.
The same queue with no `down` did not show it in 134 runs. The case of long links was reasoned, and not run.

## A `down` still to come emptied the queue at an earlier handover

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A full uplink changed satellite at 1 s, and its endpoint went down at 1.5 s. In between it carried twice its rate, under `valid`.

**Cause.** A queue remembered that it would be cut, but not when, and the next handover emptied it.

**Fix.** It keeps [the time of the cut](../cuts-in-a-queue.md).

**Test.** `test_an_endpoints_link_does_what_a_plain_model_does` in `tests/system/test_queues_at_link_changes.py`. Its model holds each packet and a count of
tokens, and shares no rule with the engine. On 150 random links with handovers, outages, overlaps, traces, bursts and `down` events, the two lost the same
packets and sent the rest within 200 ns of each other.

## An antenna lost its queue to a satellite that it had left

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An antenna turned at 1 s with a long queue, and its old satellite went down at 1.4 s. Packets that should have been routed again at the turn
were lost.

**Cause.** A packet asked whether its link would be cut before it asked whether the antenna would have turned away by then.

**Fix.** It [asks about the turn first](../cuts-in-a-queue.md).

**Test.** `test_an_antennas_queue_outlasts_the_satellite_that_it_has_left` in `tests/system/test_queues_at_link_changes.py`.

## A light synthetic uplink forgot its queue at each handover

**Found by** an independent check run by a model (its `core` part).

**How it showed.** Uplinks that were offered 49% of their rate, and changed satellite ten times a second, waited 18 ms where M/D/1 gives 48. At 51% they were
right.

**Cause.** A new satellite's host does not have the old link's queue. So every host booked the uplinks that were offered half their rate or more, and any other
started each link empty, as if it had no queue to speak of.

**Fix.** Every host books every uplink whose queue a handover can leave whole. The threshold, and its rules for events, are gone. This moves the pinned digests.

**Test.** `test_waits_are_those_of_md1_through_handovers` in `tests/system/test_light_uplinks.py`.

**Cost.** On one host, none. With several, each draws and books the packets of all terminals, and not only those under its own satellites, so that part of the
work no longer falls as hosts are added. It is spared with `in_flight = "drop"`, or outages that drop the queue.
[Measured](../logs/cost-of-fixes.md) on one machine, Halyard offline takes 12% longer to forward on eight hosts and about 7% on four, which `skein check` does not foresee.

**Failed tries.** None was built. Sending a queue's end to its new host would be cheaper, but births are drawn ahead, and would then wait for every host at each
slot, in loose order too.

**Since then** queues are [handed on](../handing-uplinks-on.md), and only one host books each.

## A link's drops were dated before the fade that caused them

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite's own bucket had a backlog, and its link to a gateway faded at 1.5 s. Of 249 drops there, 164 had an earlier `due_ns`, from 0.57 s.

**Cause.** A drop was dated when the packet reached the satellite, and not when it came to the link's queue.

**Fix.** A real packet's drop has the later time. A synthetic packet's shows only in the digest, and is left as it was.

**Cost.** A replay of an earlier release's result gives these packets another `due_ns`.

**Test.** `test_a_link_behind_a_satellites_backlog_drops_nothing_before_its_fade` in `tests/system/test_queues_at_link_changes.py`, and the plain model.

## 245 packets crossed a link after a live `down`

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** The same event, planned ahead, let none cross. Both runs were `valid`.

**Cause.** A packet's time was fixed as it joined its queue.

**Fix.** An endpoint's queue [holds a packet until its departure is settled](../changes-as-events.md#an-endpoints-queues). A change to a shared queue is put off until that has drained.

**Test.** `ChangeAsEvent.EveryPacketEndsAsIfTheChangesHadBeenPlanned`.

**Cost.** A change to a satellite, a gateway or synthetic terminals usually holds one epoch later.

## A live change of rate left the old backlog in `buckets.csv`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's uplink held 100 packets at 1 Mbit/s, and `skein event` faded it. They then waited up to 4.8 s, but their rows kept a `backlog_ns` of 0.96 s. Fates and due times were right.

**Cause.** Under tail drop a packet's wait was noted when it was first booked, and not when `Departures::time_again` moved its turn.

**Fix.** A packet carries its wait, and that is noted as it departs, when no change can reach it. A refused packet has met the wait of the last one that was taken, so that one also carries a time for each epoch in which packets were refused behind it. Rows are written in order, so theirs are still open then.

**Options that were not built.** Noting the wait again at each change is one line, but a row keeps its longest, so a fade that is lifted would leave too long a backlog. Counting departures, to tell which packet a refusal follows, fails when a change makes a packet wait over 60 s: it then ends out of its turn.

**Not changed.** `links.csv` gives the backlog as it was known at the epoch's start, which is what an application was told then.

**Test.** `test_a_change_gives_an_endpoints_link_the_backlogs_that_an_event_does` in `tests/system/test_queues_at_link_changes.py`: a fade each way, a rise, a fade past the limit of 60 s, and a `down`.

## Ending a fade live let 80 packets be overtaken in a FIFO queue

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Packets that came after the fade's end left before those that had been queued in it.

**Cause.** The backlog was timed again at the new rate, but the packets in it kept their old times.

**Fix.** At a change the [held packets are charged again](../changes-as-events.md#an-endpoints-queues), back to back.

**Test.** `LiveFade.EndsAsIfPlannedOnceItsQueueHasDrained`, and `ChangeAsEvent.EveryPacketEndsAsIfTheChangesHadBeenPlanned`.

## A link passed its rate when its old satellite went down

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** After a handover and then a `down` of the old satellite, a full downlink delivered from both at once.

**Cause.** A queue remembered only that it would be cut, and the next handover emptied it.

**Fix.** It [keeps the time from which it holds only lost packets](../cuts-in-a-queue.md).

**Test.** `Disciplines.AnOldSatelliteServesItsQueueUntilItGoesDown` and `Handovers.ADownlinkKeepsItsRateWhenAnOldSatelliteGoesDown`.

**Failed tries.** The reference model had the same flag, and so agreed with the fault.

## With `overlap`, a packet waited behind packets that were lost

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint was down for 100 ms and lost its full queue. A lone packet then waited 800 ms on the idle link.

**Cause.** With an overlap, a cut with no outage at the new link's start was taken for one that a later outage was still to make.

**Fix.** A queue keeps [the time of the cut](../cuts-in-a-queue.md), and the special case for `overlap` is gone.

**Test.** `test_an_endpoints_link_does_what_a_plain_model_does` in `tests/system/test_queues_at_link_changes.py`. Its model holds each packet and a count of
tokens, and shares no rule with the engine. On 150 random links with handovers, outages, overlaps, traces, bursts and `down` events, the two lost the same
packets and sent the rest within 200 ns of each other.

## A synthetic packet went round its satellite's bucket for ever

**Found by** an independent check run by a model (its `core` part).

**How it showed.** With `outage_every_slot` and a backlog longer than a slot in a satellite's own bucket, nothing came down. Under a geostationary satellite the
run never ended.

**Cause.** A packet that its satellite kept past a new link was sent to the terminal's present satellite, even if that was the same one, and joined the same
backlog again. Its hops stopped counting at 254.

**Fix.** It follows its terminal only if that has had another satellite meanwhile. With one hop left it goes down from where it is.

**Test.** `test_a_satellites_backlog_comes_down_through_new_links_to_the_same_satellite` and
`test_a_packet_that_takes_longer_than_a_slot_at_every_satellite_still_lands` in `tests/system/test_long_backlogs.py`.

## A packet in a router's queue was lost before its link went down

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A gateway with a queue of 1 s went down at 3 s. About 100 packets had a `due_ns` from 2 s on, and `explain` said that they had no route at times when `skein path` had one.

**Cause.** Such a queue knows a packet's fate as it joins, and the drop was dated then. [Terminals' links](../cuts-in-a-queue.md) had had the same mistake.

**Fix.** A real packet's drop has the time at which its link ends, or at which it would have come to that link if that is later. A synthetic packet's end shows only in the digest, and is left as it was.

**Cost.** A replay of an earlier release's result gives these packets another `due_ns`.

**Test.** `test_a_packet_in_a_routers_queue_is_lost_when_its_link_goes_down` in `tests/system/test_queues_at_link_changes.py`, and the plain model.

## A satellite's lost packets still took their turns

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite with a second's packets in its own bucket was down for 100 ms. They were recorded as lost, but a lone packet then waited 780 ms
behind them.

**Cause.** The bucket's state was copied from slot to slot whether or not the satellite was down. Only its links started again empty.

**Fix.** A satellite's bucket is emptied in any slot in which it is down.

**Test.** `test_what_a_satellite_held_as_it_went_down_takes_no_turn` in `tests/system/test_queues_at_link_changes.py`.

## Packets in a satellite's own queue were dated lost after its `down`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite whose own bucket held 1.2 s of packets was down from 1.0 s to 1.1 s. Their `due_ns` ran up to 2.24 s.

**Cause.** The loss was found at the next link, and was dated no earlier than the packet would have come to it.

**Fix.** `Forwarder::careful_hop` ends the packet as it passes the satellite's bucket, if the satellite goes down before it would leave. No link sees it. A packet that outlasts its slot already took that path, unless it was synthetic and bound for its terminal, and then its downlink gives the same end.

**Wrong guesses.** The first plan was to mend the date in each of the three kinds of link, two of which keep their packets in order of that time. The fates were also thought to be right, and were not always: a slower link after the satellite queued packets that no longer existed, and called some of them `queue_full`.

**Cost.** Those are now `no_link`, which changes the digest if they are synthetic. A replay of an earlier release's result that has such packets differs, and names both versions.

**Test.** `test_a_packet_in_a_satellites_own_queue_is_lost_as_that_goes_down` in `tests/system/test_queues_at_link_changes.py`, before a downlink, a cell and an antenna, and the plain model.

## A `down` that could move no terminal put a change off

**Found by** a model's reading of the code.

**How it showed.** A group had held outages of 40 ms, and a change to it held from 1,390 ms. With a short `down` of a gateway, a server, an idle group or a link in that time, it held from 1,470 ms.

**Cause.** The bound on a terminal's queue took each extra slot to bring an outage, whatever started it.

**Fix.** From format 5 it counts only the events that can hand a synthetic terminal over: a satellite's `down`, and those that may move a cell. Format 4 keeps its times.

**Not taken.** Any satellite's `down` still counts, however far away it is. The bound is worked out as the scenario is read, before there is a sky, and the model's rules now say so.

**Cost.** None. A result has each change's `at`, which a shorter bound leaves alone.

**Test.** `PutOff.OnlyAnEventThatMayHandATerminalOverAddsOutagesToTheWait` in `tests/unit/model/scenario/put_off_test.cc`.
