# A real flow's share beside users turned on its phase

**Found by** a model, while checking [another fix](real-reno-loses-to-users.md) at 5 to 50 Mbit/s, with 4 to 20 flows.

**How it showed.** In a full FIFO queue a real Reno flow got from 25% under its fair share to over 30% above it. A tenth of a millisecond of delay could change the sign. At 5 Mbit/s it was always above.

**Cause.** `tcpdump` at a real sender, on Linux 7.3, showed what each acknowledgement released. Users differed in several ways, which cancelled at some rates.

| Linux | users |
|---|---|
| Pushes the second packet of each pair, and the receiver answers that at once. So two packets leave the queue, and two come | Answered any second packet. After a lone one, each pair was answered at its first, and two came for one that left. This was the largest cause |
| Spreads a reduction over a round trip (PRR), and answers each packet meanwhile | Fell silent for half a round trip |
| Reduces once for a window and its repairs | Reduced again for a lost repair |
| Grows by one for each whole window | Divided by a window with its fraction, and grew 5% slower at ten packets |
| Takes 0.06 to 0.6 ms at its two ends together, with a median of 0.15 | Took up to 1 ms, evenly. A later packet finds more room, so this favoured users on fast links |

**Fix.** Users do all five as Linux does. Their reaction is drawn evenly from the four octaves between 0.04 and 0.64 ms, which is from real packets' times and not from shares.

The error of the real flows' share, in runs of 50 s at 5, 10 and 28 Mbit/s with eleven round trips:

| rivals | runs | mean | root mean square | worst |
|---|---|---|---|---|
| Users before, with 3% of packets late | 11 | +13% | 17% | 33% |
| Users now, with under 0.5% late | 11 | -4% | 5% | 8% |
| Users now, with 6 to 10% late | 11 | +7% | 7% | 12% |
| Other real flows, with under 2% late | 11 | +2% | 4% | 7% |

Phase still matters, as it does in any real tail-drop queue. Two real flows with 0.6 ms less of a round trip than two others got up to 33% under their share. And a run that is late has slow real flows: with 3 to 48% of packets late, the error was up to 23%.

**What failed.** A short reaction alone gave a mean error of +28%, and with PRR +25%: it took away the fault that had hidden the pairs. PRR alone lost its first repairs in the queue that slow start had filled, and halved the window twice.
A small simulation, with a switch for each difference, ranked them. In it, timers at the receiver were worth up to 5%. They were not built.

**Cost.** A few more acknowledgements: at most one for each lone packet, and one for each two packets of a recovery.

**Tests.** `tests/system/test_share_beside_users.py`, and those of pairs, recoveries and repairs in `tcp_test.cc`. The first now adds up eight cells, with the same limit, because one cell's share scatters by 4% even among real flows.
