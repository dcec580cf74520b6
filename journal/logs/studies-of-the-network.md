# Studies of routes and background users, from the manual alone

Before 0.5.0, a model that had written none of the code did a small study with each feature that changes the network or loads it. It went by the manual, and read the source only to fix what it found.
It had three cores of a busy machine, so it judged answers and not speed. All runs but one were offline.

## What was compared

| study | against | result |
|---|---|---|
| Random weights for every link of 96 satellites, a tenth of them `inf`, changed three times within a slot; three hosts | A separate Dijkstra | All 2,000 packets took a path of least weight, or had none |
| `hops` with `equal_cost`, by packet | The same | All 2,000 |
| `loads.csv` of both | Counts from `hops.csv` | Equal on every link |
| Hypatia's `end_to_end` test data, 200 s; three hosts | A walk through its 2,000 forwarding files, and the `sgp4` package | The same path for a packet in every epoch. At four times the delay was within 10 ns, apart from the servers' two links |
| A failed link, with `convergence` and `isl.setup`; a loop; dead next hops; shares; a table of links with times, rate and loss | Times and shares worked out for a ring | As worked out. A share of 25% took 118 of 500 flows, and a loss of 20% took 143 of 750 packets |
| A controller on Python's base class, with all four kinds of row | The same | Each held one period after its view |
| The balancer on a ring of 15, with 160 Mbit/s for 30 s | 97% | 98.8%. The short way stayed at 78 to 84 Mbit/s after the first second. One digest on one host and on three |
| 200,000 terminals over Britain, for 2 s at `--scale 0.01` | The preset's own loss, 0.07% | `highest` lost 44%; `spread` and `capacity` 0.07%. With `max_terminals = 1000`, 72.3% of terminals were unplaced, and 72.3% of packets lost |
| Four bulk users on 20 Mbit/s, with a queue of 200 ms | 19.3 Mbit/s of payload | 19.1. Real packets waited 168 ms under `tail_drop`, 3.7 under `codel`, and under 0.5 under `fq_codel`, `dualpi2` and `priority`. With ECN, `codel` lost none |
| 40 web users, with 100 kB and 4 s to think, for 40 s | About 350 objects | 320 to 394 over seven seeds, with a mean of 348 |
| Ten viewers who want 40 Mbit/s of 20 | 8 s for a segment | 7.9 s, with stalls |
| `along`, 90% of 10 Mbit/s | 9 Mbit/s | 9.0 |

The runs that had real packets were replayed, and all passed.

One run in real time, on a local cluster of three, had a controller, a fleet, iperf3 with ECN through CoDel, all three kinds of user, and a satellite that failed. It was `late`, with Chromium on the same three cores. Its 12,200 real packets replayed identically.
The report and the live view drew with no errors, and the globe coloured its links.

The manual's commands for clusters worked with local hosts: `up`, `init`, `up --here`, `run`, `sweep`, `fetch`, restarting a killed host, and `down`. So did merging a backup into an empty store.
Ten bad tables were each refused with their line, and a misspelt heading got a warning.

## What was wrong

| fault | cause | test |
|---|---|---|
| `run --json`, and so Python's `run(...).summary`, had no `users`. `summary.json` had them | The sums were a by-product of writing `users.csv`, and the stored summary is made with no files | `test_users.py` compares the two summaries, key by key |
| A controller's view had an endpoint on a satellite standing on the ground, with no satellite | The view took every endpoint for a terminal | `test_controller.py` |
| `explain` blamed "the terminal's" loss for a packet that a link between satellites lost | The words were older than loss on such links | `test_own_links.py` |

All three lie where two features meet, and none changed a packet's fate.

## Not checked

Hosts over ssh or systemd; any figure of speed; the comparison with Linux's TCP; a controller that is late or dies; users in cells or at PoPs; programs on a whole shell; and the examples' figures.
