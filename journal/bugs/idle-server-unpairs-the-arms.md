# An idle server unpaired a sweep's arms

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** One arm listed an idle proxy before the terminal. Under the same seed, that terminal's outages had other lengths and other notices were missed, so the paired difference held noise.

**Cause.** Draws were keyed by a terminal's index. That counts every endpoint before it, and for a synthetic terminal all endpoints.

**Fix.** `Network::draw_key` stands for a terminal in each draw: outages, notices, the `spread` policy, a slot's rate and delay, jitter, loss, and the split of a real flow. It follows from the endpoint's name, or from the group's name and the number within it.
An endpoint's phase and file offsets, and a cell's rates, go by name too.

An outage also went by its epoch's number, so an arm with shorter epochs had others, as a model's check of this fix found. It now goes by its time.

A link's full name would have unpaired the commonest study of several links, in which one arm has `home` and the other `home.dish` and `home.lte`. So an endpoint's first dish goes by the endpoint's own name.

**Cost.** Each seed draws other values than in 0.5.0, and renaming an endpoint changes its draws. Stored results keep their values. A noisy synthetic link reads one more word for each packet.

**Test.** `tests/system/test_paired_draws.py`. The engine's plain model and the test of `spread` work the keys out again, and now use the new ones.
