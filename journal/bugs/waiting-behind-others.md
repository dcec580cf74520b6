# Urgent work waited behind something slow

Packets, records and control messages shared a queue, a thread or a wait with something that could stall. When it did, they stood still, or were dropped as the queue filled.

The rule is that a stall may cost time, but no record or control message. Heartbeats, messages and packets have [separate connections](../four-streams.md).

## Hosts stood still for good at a slot's start

**How it showed.** The engine's comparison with its plain model hung once in CI, with real packets on five hosts. Beside 23 other copies of itself, that seed hung within seconds. Every host stood at the start of one slot.

**Cause.** A real packet's payload goes straight to its destination's host, while its account crosses other hosts. The destination holds back the watermark of the host that brings the account until the payload has come. A payload waited for its host's next frame, and frames follow progress. There was one way out: it went at once if its host was held up by a peer's watermark. But hosts had since got another thing to wait for, the queues that are handed on at a slot's start. So one host waited for a second's queues, the second for a third's watermark, and that for the first one's payload.

**Fix.** A payload goes once no frame has gone to its peer for 1.25 ms, and offline at once, whatever its host waits for. The seed then passed 299 times running in the same crowd. `PayloadRoute.APayloadGoesAlthoughItsHostStandsStill` fails without the fix.

**Wrong guesses.** Resting hosts, moves inside a slot and links built on demand were all newer, and were suspected first. Stacks showed only idle threads. Printing each host's marks beside those that it had last sent gave the answer at once: one host had not taken marks that had reached it.

Naming the new wait in the old condition would have worked too, until the next kind of wait.

## In loose order, a change holds every host while one is stalled

**Found by** an independent check run by a model, which once saw a healthy host stop reading its endpoints for 1.4 s while a change was agreed.

**How it showed.** Three hosts in loose order, 40,000 packets a second that do not cross h1, and `skein event` while h1 is paused for 1.8 s. Nothing is delivered for 1.25 s, 4 times of 4; without the event, for 2 ms. Every packet is read and delivered, and the run is `late`. The gap in reading did not repeat: `EndpointLinks::enter` no longer waits for an epoch.

**Cause.** A host [stops short of the first epoch that it can still change](../../src/cluster/agreement/README.md) until every peer has proposed or is lost. Loose order does not apply to that wait.

**Fix.** In loose order a host first calls the roll, and stops no packet meanwhile. Each host answers, and answers again once it has heard from all. Only then is the request proposed, so it waits by itself for a stalled host or a cut link. The decision is made as before, and does not rest on the call.

A stall that begins between a host's last answer and its proposal, about two trips between hosts, still holds the others. No agreement can close that gap. A host that runs past an epoch must know whether a change begins there, and of the messages that settle this, one is the last. If its sender stalls just before it, the receiver must wait, or risk another epoch than its peer's. Only an epoch more than 2.3 s ahead avoids that, since the peer is lost by then.

**Test.** `tests/system/test_change_in_a_stall.py`, `ThreeCalled.*`, and the simulator's world `loose-changes`.

**Cost.** In loose order a change takes three more trips between hosts, and one asked for during a stall holds only from its end. Hosts have a new message, in protocol 7. Exact order is unchanged.

**Failed tries.** These were worked out, and not built. Running on past the proposed epoch would let hosts apply the change from different epochs, which is a wrong answer. Proposing an epoch over 2.3 s ahead puts off every change by that long. Doing so only when a peer is suspected misses a stall's first second.

## An event waited behind mirrored records, and the run was stopped

**Found by** an independent check run by a model (its `stress` part).

**How it showed** On a network too thin for its captures, one `skein event` ended a run as 5 s behind.

**Cause** Hosts hold their sky while they agree. Their messages shared a queue and a connection with up to 128 MiB of records, and the thread that read them also waited for the mirror's disk.

**Fix** Records have [their own connection and thread](#one-hosts-short-pause-made-another-lose-records).

**Test** `Mesh.RecordsThatWaitHoldUpNoMessageAndArriveBeforeTheGoodbyeEnds`.

## A flood lost records, and its packets were shown as `host_lost`

**Found by** an independent check run by a model (its `edge-fixes` part), which saw it once.

**How it showed.** A flood of small packets on three busy cores lost 429,795 records. 128,183 packets were `host_lost`, though no host was. The run was `degraded`.

**Cause.** A record was dropped as soon as the writer's queue was full, and the merge takes a packet with no ending for one that a lost host held.

**Fix.** A thread that finds the queue full waits while the writer gets on. So a writer that is behind makes the run late, and loses nothing.

**Test.** `PartWriter.LosesNothingToASinkThatIsOnlySlow`.

**Cost.** Nothing until the queue is full. A writer that took nothing for 0.5 s [still lost records](#a-record-writer-that-was-stuck-lost-records).

## A control message was dropped, and the run hung

**Found by** an independent check run by a model (its `leads` part).

**How it showed** An event that was given while records filled a host's outbox was never answered, and `skein stop` did not end the run.

**Cause** The outbox refused messages past 64 MiB, and a broadcast ignored the refusal. A round of an agreement is sent only once.

**Fix** The outbox has no limit, and [records no longer pass through it](#an-event-waited-behind-mirrored-records-and-the-run-was-stopped).

**Test** `Mesh.MessagesForAStalledPeerNeitherWaitNorAreDropped`. It replaces `Mesh.AFullQueueRefusesRatherThanWaits`, which asked for the refusal.

**Not reproduced** That a full outbox delays noticing a loss. With captures and hops recorded under a flood, a paused host was down in `skein status` within 3 s (one run). Nothing on the run's thread waits for an outbox any more.

## One endpoint's `tc` queue made others lose packets

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** An endpoint shaped what it received, with `ifb` and `tbf`. Once its queue was long, every eighth endpoint got its packets seconds late, or lost them as `emulator`.

**Cause.** A packet counts against the socket that sent it until it leaves such a queue, and a transmitter had one socket for all its stations.

**Fix.** Each station has its own sending socket.

**Test.** `test_a_long_ingress_queue_takes_no_room_from_other_endpoints`.

**Failed tries.** The first test passed without the fix: its queue drained a little, and one free place lets all the others' packets through.

**Cost.** One more open file for each endpoint. The last close of a packet socket took 32 ms on a busy machine, so a killed host with 400 would linger for 13 s. The sandbox's helper therefore keeps a copy of each, and closes them side by side.
[Measured with the other fixes](../logs/cost-of-fixes.md), one fast TCP flow is no slower, within the runs' spread.

## A ring's keeper could block the ring by its death

**Found by** an independent check run by a model (its `edge-fixes` part), as a suspicion. A unit test then showed it.

**How it showed.** If `skein-ring` was killed while it gave slots back to the kernel, none was ever given back again. Every later frame was dropped, and counted.

**Cause.** A flag in shared memory said that slots were being freed, and only its setter cleared it.

**Fix.** The flag is a robust mutex, so the reader learns that its holder has died, and finishes the work. Slots are all marked before any is freed. The reader can then tell a slot that is still to be freed from one that the kernel has filled again.

**Test.** `SharedRingTest.AKeeperKilledWhileItFreesSlotsBlocksNoneAndCostsNoNewFrame`.

**Cost.** One more store for each frame, in the keeper.

## In loose order, a paused host froze another's endpoints

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** Two endpoints of h0 talked at 40,000 packets a second, with every hop on h0. While h1 was paused for 1.8 s, nothing was delivered for over 1 s.

**Cause.** [An earlier fix](#a-short-pause-dropped-real-packets) stops reading endpoints 100 ms and 32,768 frames ahead of the hindmost host, to spare buffers. It counted the frames read, though in loose order most have been delivered and hold no buffer.

**Fix.** Reading stops only if the buffers in use are also over the pool's size divided by twice the number of hosts.

**Test.** `EdgeTest.AHostThatIsFarBehindHoldsUpNoPacketsThatDoNotWaitForIt`.

**What stays.** If that many packets do wait for the stalled host, 87,000 with three hosts, all of a host's endpoints wait too. They share one ring, and the other choice is to drop packets.

## A host's repair waited 2 s for each object

**Found by** a model, reading the store's code. An independent check run by a model had seen a run wait 51 s for a host's repair, once.

**How it showed.** A host that has just started takes no run until it has repaired its store. If a peer fell silent during that repair, it lasted 2 s for each object that was left.

**Cause.** A round of repair asked once who was up. It then called those peers for every object, whatever became of the earlier calls.

**Fix.** A peer that falls silent is left out for the rest of the round. The next round tries it again.

**Test.** `Replicator.RepairDoesNotWaitOncePerObjectForAPeerThatFallsSilent`.

A run still waits while a host reads and restores its objects, and the client names that host after 2 s. That costs only time.

## A short pause dropped real packets

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A pause of 1.5 s at 44 Mbit/s dropped thousands, and the run was `degraded`.

**Cause.** The ring that a host's endpoints share has 32,760 slots, and nothing emptied it while the host stood still. The pool of 2^19 buffers was the next limit: it filled while any host of the run was stalled.

**Fix.** Each ring has a keeper, a small process of its own, which looks every 4 ms. When the reader is over 4,095 frames behind, it moves frames to a file in memory, which the reader takes them from in order. That memory is used only during a stall, and is bounded by 4 GiB or a quarter of the machine's. The edge also stops reading when it is 100 ms and 32,768 frames ahead of the hindmost host, so a backlog waits there and not in the pool.

**Failed tries.** None was built, but three were worked out. A ring sized for the scenario's rates needs 1.6 kB for each packet of 28 B: 700 MB of pinned memory for one default uplink, in every run, and a server has no rate to go by. Rings for several sizes of packet still need a quarter of that. The kernel's rollover to a second socket can drop a frame when two cores race for the last slot.

**Test.** `test_a_short_pause_drops_none_of_the_smallest_packets`, and three of `EdgeTest`: `MoreFramesThanTheRingHoldsOutlastAStallWholeAndInOrder`, `FramesWaitOutsideThePoolWhileTheEngineIsFarBehind` and `WithoutItsKeeperTheRingIsStillUsedAgainAndItsLossesAreCounted`.
The first keeps its sender and the keeper on one core, since a stall of the keeper's core alone would fail it.

**Cost.** One more copy of each real packet, and one process for each share of the edge. A flood that is faster than the edge can read now puts the run behind, where it used to be dropped. If the keeper is stopped too while applications go on, the ring is the limit again.

## One host's short pause made another lose records

**Found by** an independent check run by a model (its `history` part).

**How it showed** With `record.pcap` on, a host that held only a mirror was paused for 1.8 s. The healthy host lost records, and the run was `degraded`.

**Cause** The thread that writes a part waited once 64 MiB were queued for a mirror. Its own queue then overflowed.

**Fix** In real time `MirrorFeed` never waits. Records queue in memory, on a connection of their own. A mirror that is 512 MiB behind is left short, and its host is no longer cut for being slow.

**Test** `tests/unit/cluster/run/mirror_feed_test.cc`.

**Cost** A fourth connection for each pair of hosts, one more thread, and up to 512 MiB for each of two mirrors. Once a mirror is left short, the part's later records have one copy fewer until the run is saved.

## One stuck connection held a run's end for 10 minutes

**Found by** an independent check run by a model, which tried to break [the mirrors' own connection](#an-event-waited-behind-mirrored-records-and-the-run-was-stopped).

**How it showed** With only the control or the records connection of a pair dropped by a firewall, no host was cut, and the run stayed in `draining and saving`.

**Cause** Only the connection for frames had a limit on a stall.

**Fix** The control connection has the same 10 s. The kernel's limit cannot tell a firewall from a slow disk at the far end, so for records it is 60 s. But a slow reader's kernel still answers, so `StallWatch` looks twice a second at the socket's count of unanswered tries, and cuts the peer when that has only grown for 10 s.

**Test** `Mesh.AControlConnectionThatPassesNothingIsCutThoughHeartbeatsPass`. For records, `test_a_run_ends_though_the_connection_for_records_passes_nothing`.

**Cost** A proxy that takes no more of the records looks like a slow disk, and is still given 60 s.

## A record writer that was stuck lost records

**Found by** a model's reading of the code.

**How it showed.** The writer's thread was stopped for 3 s in a flood with captures. The run was `degraded` by `lost_records`.

**Cause.** A thread that found the queue full [waited for 0.5 s](#a-flood-lost-records-and-its-packets-were-shown-as-host_lost), and then dropped records, for fear that the host would be lost. But heartbeats have a thread of their own, which writes no record.

**Fix.** It waits for as long as the writer lives, as it did offline. So the run is late, and at 5 s behind it stops, with all its records.

**Test.** `PartWriter.WaitsForAStuckSink`. It replaces `CountsWhatAStuckSinkLeavesNoRoomFor`, which asserted the loss.

**Cost.** Without `--cluster`, a disk that hangs for more than 288 MiB of records now holds up forwarding until it answers.
