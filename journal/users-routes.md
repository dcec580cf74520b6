# A user's own routes

## The problem

Of 54 recent studies that used a LEO emulator or simulator, 16 change the routing. skein had one metric, the same both ways, and one port for each router and destination.
The aim was weights and next hops that change in any epoch, splits, and black holes, with one answer on any hosts and no cost to a scenario without them.

All times are from four cores of a busy EPYC guest with AVX-512.

## Rows start a slot

| option | for | against |
|---|---|---|
| A table for each epoch | No terminal is looked at again | A packet's column, the owner of a gateway's uplink, the flow cache and the cut into slabs all hold for a slot. Each would need a second clock |
| **An extra slot**, as for a `down` | The engine needs nothing new, and a controller's answer is a change with no events | Columns and slabs are worked out again |

Such a slot is not `is_planned`, or it would bring false alarms and let moving endpoints choose afresh. A test checks that rows which change no route change no fate.

## The solver

The sweeps were thought to need symmetric weights, and the plan was to add Dijkstra's search. That was wrong: a sweep only ever relaxes a link in its own direction. Symmetry was assumed in three places.

- A gateway's column gave its distance *to* every satellite, which seeds the satellites' columns. With one-way weights the gateways' columns are solved once more on the reversed links. That is 320 more columns on Halyard's 3,904.
- A PoP's best way out was its best way in. It now has a reversed search too.
- The step through a gateway took the downlink's cost for the uplink's. Reading the code missed this one, and the comparison with Dijkstra found it at its second seed.

Shells that a link joins are swept as one. The mender still needs symmetry, so it is used only for routes by length.

**The limit.** A table for 12,300 routers and 3,904 columns is 48 MB. Writing it at 10 GB/s would take 5 ms, and with all 12,608 columns 16 ms. Dijkstra's search, at a guessed 50 ns a router, would take 2.4 s and 7.8 s.

`steering_bench` gives all 52,520 links new weights, and builds the slot. This is its processor time in ms, as the range over its runs on one and four threads:

| weights | 3,904 columns | 12,608 |
|---|---|---|
| The links' lengths | 29 to 39 | 88 to 92 |
| Delay times 1 to 2, with decimals | 54 to 62 | 135 to 143 |
| 1 to 100, at random | 45 to 60 | 122 to 128 |
| 1 to 1,000,000, evenly in the logarithm | 88 to 110 | 267 to 286 |
| All 1, with ties kept | 37 to 55 | 149 to 156 |

So new weights each second take 3 to 29% of one core. That is 6 to 22 times the limit. A contraction hierarchy was thought through and not built: 300 gateways join the seven shells at 2,400 places, and the estimate was 60 to 80 million triangles to customise, which is more than the sweeps take in all.

Halyard at scale 0.05, with no applications and a file of 47,264 new weights each second, was `valid` for 20 s with no late epoch. That was one run. `skein path` took 3.2 s with the file's 2.8 million rows, nearly all of it to read them.

**Decimals.** Floats in the lanes would lose a small weight beside a large one, and a route could then go round. So costs stay whole numbers, scaled by the least power of ten that the weights need. Small whole weights keep the 16-bit lanes.
The scale follows from the weights alone. A scale that fell back on overflow would depend on which columns are solved, and `skein path` solves only one.

## Splits

| option | outcome |
|---|---|
| Several tables, and a column chosen by flow | Not built. Shares come in steps of one table, each table is 48 MB, and every router splits the same flows |
| A special entry, and the careful hop | Not built. Under fewest hops a grid forks at most routers, so most hops would leave the vector loop |
| **Forks beside the table** | The table keeps the likeliest port, so whatever only samples routes works as before. Ties are a second byte of bits, and shares a hash table |

Before the vector loop, a pass over the window's packets chooses their entries. Without forks that costs one test for each block of 64.
Processor seconds for 4 s of Halyard at scale 0.5, offline, from every run:

| | `hops` and `equal_cost` | `equal_cost` alone |
|---|---|---|
| No `equal_cost` | 7.9 | 7.6 to 9.9 |
| One pass, which fetches the entry, the ties and the buffer of each packet | 17.7, 14.1, 15.7 | 18.8, 17.8, 19.4 |
| Two passes: one byte for all, and the rest only at a real fork | 18.0, 18.0 | 16.9, 15.7 |
| Those, with no draw where there is one way, and relayed packets' buffers fetched together | 14.9 | 12.2 |

The second pass alone gained little: the profile then showed a miss on the buffer of each packet that a gateway relays. What is left is the buffer's miss at each fork, since the handle has no room for a flow's hash.

A scenario without `[routing]` took 13.0 s against 13.2 s before, as the means of seven runs in turns at scale 1. Single runs ranged from 11.2 to 14.7 s, so that cannot resolve 3%.

A split is drawn from the packet and the router, and never from the time. The port at a gateway decides which worker owns the packet, and in loose order its time may change after that is settled.
A synthetic flow from a gateway is drawn by the host of its first satellite, so it cannot be split by packet there.

## Loops and black holes

A loop could be found when the table is built, and its packets dropped at once. But a loop's load is part of what a researcher wants to see, so packets go round until their hops run out. Only then is the route followed, to tell `loop` from `ttl`.

For `convergence`, keeping the old table would not do: its ports and columns are another slot's. A failed link stays in the solver's graph instead, behind the router's true ports. So handovers, new weights and regular slots go on meanwhile.
The plain model found one mistake: routes still end at a gateway that is down, and its fibre went on carrying packets.

## Hypatia

Hypatia judges a station's range at each step's start, and skein at both ends of a slot. At first the manual told users to add a margin to `max_range`, or each path would end in a dead next hop. Now its rows point the antennas.
Its numbers follow its element file, and a catalogue's satellites are sorted into planes. Taking them as skein's own numbers was wrong, though it gave the right paths for the first files tried.

Hypatia's own `end_to_end` test data, 2,000 files for 17 satellites, gives its six published paths from Manila to Dalian and the six back, each from the same step.
Random rows of the size of its Kuiper study, 115,600 in force and 600 new in each of 2,000 steps, take 8.2 s for 200 s offline.

## Reasons

A byte in each hop's record could say "by a row", but not which. `explain` builds the routes to the packet's destination again, from the result's scenario and the controller's answers. So a run records nothing more.
