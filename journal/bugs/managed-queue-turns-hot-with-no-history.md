# A managed queue turns hot with no history

**Found by** a model that compared a lead with the exact model in random worlds.

**How it shows.** A listed pair's route moved onto a full link with CoDel. On a ring its mean wait was 72 ms for 99, and with DualPI2 52 ms for 36. Both runs were `valid`.

In the random world it looked like chance, since four seeds were off in both directions. A hundred showed the bias. These are mean differences from the exact model, with their standard errors, for four of its six pairs:

| | loss, points | the first pair's delay, ms |
|---|---|---|
| The exact model, with real packets 40 µs later | -0.08 ± 0.15, -0.04 ± 0.02, -0.15 ± 0.14, 0.01 ± 0.08 | 0.06 ± 0.11 |
| A lead | -1.62 ± 0.27, 0.20 ± 0.04, -0.74 ± 0.19, -0.35 ± 0.07 | 0.95 ± 0.24 |

There was no difference at all with `hot = "0 %"` (37 seeds), with tail drop (60), with a still sky (8) or with no pair listed (8).

**Cause.** A managed queue drops by what it has met before. A bucket that turned hot was given the background's backlog, but not that state.

**Fix.** A managed bucket in which synthetic packets may wait is hot, whether or not a pair passes it. That world's figures are now the exact model's on each of 40 seeds. The front has more to do, so a large sky of full managed queues may be `late` with a lead. That was not measured.

**Test.** `test_a_route_that_moves_onto_a_managed_queue_meets_what_it_has_learnt`.
