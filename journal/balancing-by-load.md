# Balancing by load

## The problem

A researcher wants a balanced scheme to compare with. The test is a ring whose two ways carry 100 Mbit/s each: 1,000 terminals
under one satellite send 160 Mbit/s, 97% must arrive, and routes must not flap. Shortest paths deliver 62.6%.

## Options

| option | verdict |
|---|---|
| Weights from links' loads | On the ring all traffic has one source and one destination, so it can only move whole. `examples/controller` does this. In its own scenario it cuts drops from 26,300 to 7,950, and the balancer to 933 |
| Weights that make paths equal, with equal-cost splitting | Not built. It splits only in halves, and a step must land on the tie exactly |
| Several route tables, and a table for each class of flows | Not built. A table is up to 150 MB |
| Measure who sends to whom, and solve for shares | Chosen |

A link's load follows the routes, so a scheme that goes by it chases itself and must take small steps. But each second on
shortest paths loses 37% of the ring's traffic. What terminals send does not follow the routes, so one step is enough.

## The design

- Traffic is measured by terminal, not by satellite, and laid on the slot in which the answer will hold. Otherwise each handover would cost a period and a lag on shortest paths.
- A destination's traffic is cut into slices of 2% of the fullest bucket's rate. Each is routed again in turn, by Dijkstra's algorithm. A bucket costs nothing up to 60%, and then rises with the fourth power to 300 links when it is full.
- Slices may form circles, which are cancelled. Every router that the traffic passes gets a row, so no tie in the shortest paths can make a loop.
- The routes in force are read from the slot, so a late answer or a lost host confuses nothing. They are replaced only if that takes a slice's worth off the buckets over 90%, or the sky has moved on.
- A user's dead next hop drops packets. The balancer's must not, so a destination loses all its rows as soon as one is dead.

## Results

| | shortest paths | balanced | optimum |
|---|---|---|---|
| The ring for 20 s, with the first second | 62.6% | over 97%, with no drop after 1.5 s, and no probe changes its way | 100% |
| `examples/hot-spot` at 1,500 Mbit/s | 250 | 1,491 | 1,500 |
| The same at 1,750 to 3,000 | 250 | 1,580 to 1,590 | 1,600 |
| 4,408 satellites in real time for 10 s, with a hot spot over 50,000 other terminals | 83.8% | 92.4% | not solved |
| 16 real UDP streams to a PoP with two gateways, for 5 s on two hosts | 61.8% | 92.2% | 100% |

## What went wrong

- The first version searched once for every destination, which took about 3 s an answer on Halyard's sky. It now models the largest, up to a count of work, and takes the rest as the measured load less the modelled one. It then waits a period after each change, since the measured load would still hold the traffic that it has moved.
- Counting by terminal misses the cache four times for each new packet. With it, 400 M hops of Halyard on one worker took 25 to 29 s, against 6.7 s with no measuring. Fetching for 32 packets at once made that 16 s.
- The hot spot first had links of 100 Mbit/s. The balancer delivered everything up to 3 Gbit/s, so the figure could not show a gap.
- It does not model that a packet which is dropped loads no later link. Far past the optimum it therefore sees crowds that are not there.
