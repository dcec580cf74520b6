# One host's death made the others abort

**Found by** a model, in a check of runs at their limits.

**How it showed.** In 4 kills of 8, the hosts that were left ended with "expected that no packet comes after its window". The scenario had outages that hold packets for a whole slot. A rerun of such a log aborted too, on one host and with no kill.

**Cause.** A `LongQueue` times its packets again when a change becomes known, and took it that nothing changes for 400 ms after that. So it read the link as it is 150 ms on, and applied that to the whole time since the first packet's turn. The loss of a host is the one change that holds at once. It left a terminal with no satellite, and so with no outage, and packets that had been held for a second were sent a second ago.

**Fix.** A packet that would be timed into the past starts from the queue's present, 150 ms after the loss is known. The assertion is as it was.

The first try only raised the time at which it leaves. With epochs of 10 ms that gave one digest on one host and another on three: a queue may skip epochs, and one that had done so had already counted the packet as sent, by the new sky. It now counts nothing off that would finish the packet.

**Test.** `test_the_loss_of_a_host_ends_an_outage_that_has_held_packets` needs no kill, and compares three hosts with one, up and down, at two lengths of epoch. The simulator has no engine, so it cannot show this.

**Cost.** None. No answer changes but those of runs that could abort.
