# Terminals assigned by capacity

## The problem

Every policy but `spread` sends a crowd to the same few satellites. `spread` avoids that by chance, and moves nearly every terminal in every slot. It also takes no notice of which satellites have an antenna of the terminal's gateway.

## The design

The bottleneck over Britain is not the satellite, with 200 Gbit/s, but the antenna, with 20. Routes are shortest paths, so a terminal whose satellite has an antenna of its gateway takes exactly that antenna. Its load is then known without solving any route.
So gateways point first, at satellites that their crowds can use for long, and terminals share those antennas out. [The rules](../src/model/README.md#the-policy-capacity) have the rest.

| choice | instead of | why |
|---|---|---|
| The scenario's mean loads | Measured ones | Every host works them out alike and ahead, so notices, `skein path` and replays need nothing new |
| One greedy pass | A flow problem | On Britain it reaches the bound below |
| The share of room left, times the time in view | Filling one antenna after another | Bursts and passing traffic need the spare room, and a satellite that is about to set costs a second move |
| No satellite for a terminal that does not fit | The least loaded one | A limit that gives way is no limit |

The alternatives were weighed, not built.

A move of satellites between hosts starts a slot, and must change no fate. A greedy pass need not give the same answer when it is run on its own result, so three rules make it:
sums of load are whole numbers; no place is given up once a terminal has been turned away; and a gateway's links are in order of satellite, not of rank, since that order settles ties between routes. A test cuts random skies at every epoch.

Load now turns antennas, so `skein path` and `skein sky` must keep a scenario's synthetic terminals under this policy.

## Britain

200,000 terminals within 350 km of 53 N, 1.8 W get 3 Mbit/s each, with the presets `starlink-gen2`, `starlink-gateways` and `starlink`. Offline at `--scale 0.01`, for 600 s. The preset's own random loss of 0.07% is left out.

| policy | `queue_full`, % | handovers, million | mean delay, ms |
|---|---|---|---|
| `ground` | 39.3 | 4.23 | 23.3 |
| `highest` | 38.3 | 3.67 | 22.4 |
| `longest` | 31.3 | 0.40 | 24.9 |
| `spread` | 0.000 | 7.57 | 15.1 |
| `capacity` | 0.000 | 0.44 | 14.4 |

With 8 antennas in place of 24, over 300 s, `spread` loses 12.6% and `capacity` 4.34%. No policy could lose less than 4.33%: that much is offered beyond all the antennas of the terminals' nearest gateways.

With 2,000 bulk TCP users there, on antennas of 100 Mbit/s, `capacity` carried 1.35 times as many packets as `spread`, and 1.96 times as many as `ground`.

## Mainsail

2 million terminals and 30,000 satellites, on one core of a busy machine. A slot lasts 15 s.

| | `spread` | `capacity` |
|---|---|---|
| A slot without routes, processor ms | 270 to 370 | 94 to 136, and 402 for the first |
| With routes, once their memory is there | 640 to 750 | 250 to 320 |
| Columns of the route table | 26,688 | 7,872 |
| Handovers in a slot, over the first 16 | 1,983,000 | 2,000 to 418,000 |
| `queue_full` in 120 s, offline at `--scale 0.004` | 1.14% | 0.007% |

The guess was that a pass which one thread must make would be the slowest policy. It is the faster one here: most terminals only keep their satellite, and fewer satellites in use make a smaller table.

Over 60 slots the slowest but the first took 250 ms. With `max_terminals = 50`, three quarters of the terminals search in vain in every slot, and it takes 620 to 770 ms.

In real time, on a quiet 32-core EPYC guest, both policies ran 23 s at `--scale 0.1` without the applications, three times in turns, each with another seed. All six runs were `valid`, with no late epoch.
`spread` took 4.45 G hops and delivered 98.7%, and `capacity` 2.26 G and 99.99%. These runs were not replayed, and none had the applications or the full scale.

All terminals begin with satellites that have just risen, so their handovers come in waves, as under `longest`. The first 120 s have hardly any. Over 15 minutes of orbit, at dilation 15, each terminal moved four times and 0.002% was lost.
