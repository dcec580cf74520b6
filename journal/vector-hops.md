# Hops in vectors, and three designs that lost

**Problem.** The aim was 1.5 times 0.1.0's load on 16 cores, offline and in real time. The hop and its filing in the wheel were 42% of a worker's time, and about 135
instructions. **The aim was missed:** offline is 1.12 times as fast, and no gain in honest load was shown. [One host's figures](logs/figures-of-one-host.md) have those runs.

**Method.** `perf` samples of the workers, divided by hops, on Halyard offline with `--cores 0-15` on Zen 3 guests (AVX2). A guest's speed moved by a quarter within
seconds, so the fair figure is the last column: the whole over `send_leavers`, which these three share. Runs of 2 s at scale 2.5, in turns.

| design | runs | ns a hop, all | hop and filing | sort | all, over `send_leavers` |
|---|---|---|---|---|---|
| scalar loop | 4 | 36.2 to 44.1 | 15.7 to 19.7 | 5.3 to 5.9 | 13.6 to 14.4 |
| **four packets a vector** (`5a9329f`) | 4 | 32.4 to 34.7 | 13.2 to 14.2 | 5.0 to 5.3 | 12.8 to 13.1 |
| that, with the window sorted by router (`66da1ec`) | 10 | 32.9 to 41.9 | 11.9 to 15.3 | 6.1 to 8.3 | 12.4 to 13.8 |

**Chosen.** Four packets a vector. Buckets are read and written as pairs of words and transposed, which avoids gathers. If two packets of a group share a router, or one
needs care, the same template runs with one lane. On a busy Zen 5, eight lanes took 14.5 ns against 15.4 for four in one run, but fell back three times as often.

A window's leavers also look up their workers in one pass without branches (`36f76fc`). The whole went from 2.75 to 2.81 times the hop loop to 2.69 to 2.72, in three runs each.

CPU time a hop, before and after both changes and the drawing of flows as bursts, in single runs on a busy Zen 5 (`bench/run offline --workers 3 --scale 0.3`):

| Halyard | mixed sizes | other shells | one shell | flash crowds | hot city | torus, three runs |
|---|---|---|---|---|---|---|
| 50.9, 42.2 | 51.0, 43.9 | 54.5, 48.4 | 54.7, 43.8 | 46.1, 39.5 | 57.8, 62.2 | 17.6 to 18.5, 13.5 to 16.3 |

The hot city puts many packets of a group at one router, so it falls back most. Side by side, twice, it took 9.05 and 8.13 s of CPU before, and 7.70 and 7.49 s after.

## What lost

| design | hope | result |
|---|---|---|
| Sorting by router, dealt into lanes (`66da1ec`) | A router's lines are fetched once a window, and no two lanes share one | The second pass of the sort costs about 1.1 ns, and the hop saves no more. Fetching routes 256 packets ahead, not 64, changed nothing |
| Slabs cut by measured time (`2136123`) | Slow cores get less | Over 33 slots in real time with each, the busiest worker had about 1.08 times the mean either way. Those runs were overloaded, so no worker was idle |
| Buffers given out in order of address (`3822576`) | A birth and a delivery each miss the cache less | 0.45 ns of 40, for up to three times the pool's memory |

Not built: more slabs than threads, since there was little imbalance to win and a slab is already a few planes wide; and longer windows, since no link may be shorter than one.

## What stops it

No part is large. Of about 37 ns at scale 1.15, the hop loop has 14, the sort 5, drawing births 4, downlinks 3.6, handing packets between workers 5, and taking births and
delivering 5. On the Zen 5 only a third of the vector loop's samples are in its arithmetic. The rest wait for the route, the router's line and the wheel's tail.

Real time is dearer than offline at the same scale, and only where it waits for memory. At scale 1.15, in three pairs of 6 s runs, the hop loop took 17.0 to 19.4 ns against
14.0 to 14.8, while drawing random numbers took 0.8 in both. So the workers were saturated at scale 1.15 to 1.5 on guests that ran about 1.7 to 2 offline. The applications
share the last cache, and one core goes to the edge; which matters more was not measured.

**Wrong guesses.**
- That the loop was bound by its instructions, as [plain-hops.md](plain-hops.md) found on a quiet Zen 5. Cutting them by nearly half saved about a sixth of its time.
- That polling was imbalance. On these guests the workers are even, and the polling is the margin that a guest's changing speed needs.
