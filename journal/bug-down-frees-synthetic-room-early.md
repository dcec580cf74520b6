# A planned `down` freed room in a synthetic terminal's queue before it began

**Found by** a model's reading of the code.

**How it showed.** A terminal's full queue was draining to the satellite that it had left, which was to go down 400 ms later. From the handover on, it took packets that it refused with no event.

**Cause.** [As it was for endpoints](bug-down-frees-room-early.md): one time stood both for when the link is free and for all that the queue holds.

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

**Test.** `test_a_down_frees_no_room_in_a_synthetic_terminals_queue_before_it_starts` in `tests/system/test_queues_at_link_changes.py`, each way and on one and four hosts. In `handover_test.cc`, `SatellitesThatGoDownUnderATerminalsQueueEndAsInThePlainModel` takes several old satellites down while planes move at random. Its first form still passed with the list left out of a move, because no link outlasted a slot. It now fails for each of four faults that were planted in the two messages. It also found [a race between slabs](bug-held-packet-behind-watermark.md).
