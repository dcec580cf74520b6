# A real flow's share beside users turns on its phase

**Found by** a model, while checking [another fix](real-reno-loses-to-users.md) at 5 to 50 Mbit/s, with 4 to 20 flows.

**How it shows.** In a full FIFO queue a real Reno flow gets from 25% under its fair share to over 30% above it. A tenth of a millisecond of delay can change the sign. At 5 Mbit/s it was always above.

**Cause.** Partly known. A real sender reacts within about 0.1 ms, so its packets meet the queue at nearly a fixed point between two departures. Users draw their reaction from up to 1 ms.

**Fix.** None yet. These were tried, in runs of 40 s on a busy machine:

| users | runs | mean error | root mean square |
|---|---|---|---|
| As they are | 18 | +5% | 17% |
| A reaction of up to 0.15 ms, as measured of Linux | 12 | +28% | 29% |
| With PRR, and each packet of a recovery answered; 0.15 ms | 12 | +25% | 35% |
| The same; 0.5 ms | 36 | +11% | 18% |
| The same; 1 ms | 18 | +3% | 19% |

A timer for delayed acknowledgements was a wrong guess: in a small simulation it moved the share the other way.

**Test.** `tests/open_bugs/test_share_beside_users.py`.
