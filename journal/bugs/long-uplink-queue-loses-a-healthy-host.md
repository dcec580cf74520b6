# The handover of a long queue got a healthy host cut off

**Found by** a model, in a check of runs at their limits.

**How it showed.** With no fault, a synthetic terminal with over about 6,000 packets queued was handed over to another host's satellite. That host said "it sent a malformed packet", and the result had a lost host and a million `host_lost` packets.

**Cause.** A queue's state of over 1 MiB goes in pieces, and only the last piece had its epoch. The receiver took the others for a shipment of epoch 0, which was closed. The unit test of pieces had closed no shipment first. A managed queue that moved with its satellite met the same from its host's second move on.

**Fix.** Each piece has its epoch. The sender also no longer moves the rest of the queue up after each piece, which took time with the square of its size.

The other messages with a limit were read, and none has this mistake. Synthetic packets go 30,000 to a frame, real ones until a frame has 1 MiB, the front's feed in pieces of 1 MiB, loads 100,000 to a message, and a client's messages in pieces of 8 MiB. A takeover carries no queue.

**Tests.** `Transits.CarryQueuesOfAnySizeAfterEarlierShipmentsAreClosed` has every cargo, just under and over one and two frames, and over the wire's 16 MiB. `test_a_queue_of_several_frames_is_handed_to_another_host` compares three hosts with one.

**Cost.** None.
