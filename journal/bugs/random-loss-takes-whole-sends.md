# Packets of one instant shared a draw of loss

**Found by** a model, in a check of real packets at the edge.

**How it showed.** With 1% of random loss, half of a TCP flow's lost packets directly followed another, and CUBIC ran 24 to 33% too fast. That needed root, and idle terminals that made skein cut large sends itself. [The kernel now cuts them](../large-sends-are-cut-by-the-kernel.md), but fragments, packets that are read late and the rows of a `--packets` table still share times.

**Cause.** A packet's draws on a terminal's link followed from its two ends and its time. Equal keys were told apart only while they came in a row, so another packet in between made two draws equal. The same key decides a trace's loss, `held_share` and loss in a cell.

**Fix.** `Entry::tie` counts a sender's packets of one instant as they enter, and is part of the key. It is a column of packets.csv, so a replay draws alike. Earlier results have no such column, and replay by the old rule. Links between routers and servers' links draw by a time of arrival that no two packets share, and a synthetic flow's packets have distinct births.

| weighed | |
|---|---|
| The packet's id | Another flow's packets would change it, so two arms of a study would not be paired |
| Adding a nanosecond to equal times | A table's `sent_ns` would not be the user's |
| Counting in the replay, by the result's format | The replay of an old result has the new format and the old draws, so it could not be replayed in turn |

**Cost.** Two bytes a row in packets.csv. A table with equal times may lose other packets than it did.

**Test.** `test_packets_of_one_instant_do_not_share_a_draw` in `tests/system/test_paired_draws.py`.
