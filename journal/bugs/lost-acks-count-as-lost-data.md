# Lost acknowledgements counted as lost data

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A download of 300 Mbit/s lost no data, but its uplink was silent for 50 ms now and then. Each time, the sender took 1,024 packets for lost and cut its window.

**Cause.** An acknowledgement had the highest number in 20 bits, and the count of arrivals in 10. Their difference was the loss, so a count that wrapped was read as loss.

**Fix.** The arrivals now have the 20 bits. The other 10 carry one byte of the total of losses, and say which. The byte that changed goes first, and otherwise they take turns.
A sender raises its total to the least that has that byte, so it never finds more lost than were. A packet that nothing may follow, with 256 or more in flight, is answered with all three bytes, so one timeout settles a whole window.

| considered | |
|---|---|
| Count losses in the 10 bits | An outage that loses 1,024 packets would go unseen |
| A bit that says which count has wrapped | Wrong when both have, as in an outage of both directions |

**Tests.** `Tcp.LaterAcknowledgementsMakeUpForAnyThatAreLost` and `Tcp.OneTimeoutSettlesAWindowThatLostBothWays`.
