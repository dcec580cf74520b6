# A host that had given all its work away could still stop the run

**Who found it.** A model, in an independent check of the fixes to falling behind.

**How it showed.** In exact order, a host with no endpoint had been relieved of its satellites. Its link then fell to 0.7 Mbit/s, and the run stopped as behind, though no release was over 0.7 s late. At 2 Mbit/s it finished. If the thin link led to that host, it was lost.

**Cause.** There were two.

- Hosts that wait for each other can have only a few frames on their way. Nobody waits for a resting host, so frames that held nothing but marks piled up in its connections, 500 a second each way.
- Its progress still counted: for the limit of 5 s, and for the packets of ground links, which wait for every host.

**Fix.** While 64 frames are on their way to a peer, one with only marks waits, and the next replaces it. A resting host with no endpoint counts as having passed every epoch in which it rests. One with endpoints still counts, since their packets for a ground link pass no router.

| option | why not |
|---|---|
| Only leave a resting host out of the limit | It does nothing for a link that leads to that host, or for one with endpoints |
| A longer step for a resting host | Its peers may not know yet that it rests, and would wait for a frame that waits for them |
| Ask the socket what it has yet to send | It says nothing of a detour, which would then be starved |

**Measured.** At 0.7 Mbit/s either way, the run ends whole. With an endpoint on that host, round trips stay at 1.2 to 3.3 s. At 0.35 Mbit/s its heartbeats no longer pass, and it is reported as lost.

**Cost.** Without detours, a receipt for every sixteen frames, which shares a write with the next frame.

**Not changed.** A resting host whose own cores cannot build link state in time still stops the run at 5 s behind, as promise 1 says. It must have every epoch to take over from a lost host, to report loads to a controller, and to end. Without the stop, the end of the run would wait for it without a bound.

**Test.** `test_a_thin_link_of_a_relieved_host_stops_no_run`, `RestingHost.IsNotWaitedForUntilItHasSatellitesAgain` and `Detours.TellOfABackedUpPeerUntilItHasTakenItsMessages`.
