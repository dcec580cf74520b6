# A packet whose TTL runs out is lost

**Problem.** Since 0.2.0, every expired packet was taken for a probe of traceroute's, and left out of `flows.csv` and of every share of loss. GStreamer sends with a TTL of 64, and on `starlink-gen2`
the route from Singapore to Quito has more routers than that in some slots. A stream that lost 35% that way read as 0%, in a sweep that called the run `valid`. An independent check run by a model found it.

| option | |
|---|---|
| Guess better: a probe has a low TTL, or rising TTLs, or a port from 33434 on | mtr, tracepath, scamper and TCP probes each break one of these, and multicast tools send real data with a TTL of 1 |
| A setting that names the probing applications | The default would still have to be one or the other, and a packet does not say which program sent it |
| **Count every one, and say how many expired** | A traceroute now shows as loss, but it is labelled, and one subtraction removes it. Loss that is left out cannot be noticed |

The count is `expired` in `flows.csv` and the summary, "by TTL" in the pages' tables, a layer of the loss plot, and `pair_expired_packets_total`. Six places each had their own test of the detail `ttl`, and all have gone.

**Stored results.** Tables are merged again at each fetch, so the change needed part format 5. `flows.csv` of formats 2 to 4 still lacks those packets, and its `expired` is empty.
What is drawn afresh from the summary or `packets.csv` counts them, and the report of such a result says what its pairs' figures leave out.
A resumed sweep takes them from such a run's `packets.csv`, or its old and new runs would disagree. If that file was removed, the run gives no loss for pairs.

## ECN and DSCP

The record kept one bit, for FQ-CoDel, and `packets.csv` gave it as `ecn`. The manual said that the column came from the IP packet, so every classic packet (2) read as L4S (1).

| option | |
|---|---|
| Call `ecn` a flag in the manual, and add a column for the codepoint | A program that followed the old manual would stay wrong |
| **Make `ecn` the codepoint** | That is what the manual said. It is 0 for the same packets as before |

Format 5 records the whole byte twice, as sent and as delivered, though today only CoDel's mark can change it. A queue that rewrites the DSCP will need no new format.
The byte has a value for "unknown", which old parts read as, so no reader tests the format. A replay of an old result keeps its 0 or 1, and leaves the new columns empty.

**Tests.** `test_expired_probes_are_loss_with_a_column_of_their_own`, `test_page_figures.py`, `test_traffic_class.py`, `progress_test.cc` and `Format.TablesFollowTheRulesOfTheirPartsFormat`.
The first replaces `test_expired_probes_are_not_loss`, which asserted the old rule.
