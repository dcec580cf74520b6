# Where eight hosts' time goes

**Problem.** Offline on 32 cores, four hosts carried 0.59 of what one did on Halyard, and eight 0.50. The aims are 0.8 and 0.68.
Profiles on a few crowded cores did not explain that: they gave 55 ns a crossing, and 160 ns a packet on one host, where 31 threads need 370.

## The account

A trial build read the cycle counter at each change of stage, in every forwarding thread of a quiet 32-core EPYC guest. Figures are nanoseconds of one core for each packet,
on Halyard at scale 4 for 2 s, and medians of three seeds. A packet makes 0.5 crossings on four hosts, and about 0.65 on eight.
"Before" is 0.4.1. "After" was another guest of the kind, and also had other work of 0.4.2, and the last two trials below.

| | before: 1 host | 4 | 8 | after: 1 | 4 | 8 |
|---|---|---|---|---|---|---|
| Hops, sorting, downlinks, deliveries, filing births | 317 | 319 | 297 | 313 | 333 | 343 |
| Drawing births | 30 | 37 | 43 | 33 | 46 | 58 |
| Taking packets from other slabs and hosts | 22 | 50 | 53 | 26 | 44 | 51 |
| Handing them to a host | | 11 | 15 |  | 15 | 21 |
| Gathering and encoding | | 16 | 19 |  | 13 | 17 |
| Decoding, checking and routing | | 14 | 17 |  | 3 | 6 |
| Sockets and TLS, with looks that find nothing | | 28 | 62 |  | 29 | 68 |
| Choosing, and resting | 12 | 36 | 35 | 16 | 33 | 42 |
| Cores with no forwarding thread | 12 | 75 | 181 | 0 | 0 | 0 |
| M packets a second | 81 | 54 | 44 | 82 | 62 | 52 |

**The useful work is much the same on any hosts.** The largest loss was the core that each host kept for link state. Crossings came next, at about 140 ns each before the sockets, which is over twice their cost on four cores.
That is probably because their cache lines travel further.

## What each change gained

Pairs of runs took turns, with three seeds. Rates are in M packets a second. Runs of one build differ by up to 10%, so a small change is judged by its own stages.

| change | 4 hosts | 8 hosts |
|---|---|---|
| A thread on every core, offline on one machine | 50, 54, 57 to 56, 53, 57 | 40, 43, 44 to 46, 42, 48 |
| Placement prices a crossing at 3.5 hops at each end, not 1.5, and a cut at less | 56, 53, 57 to 55, 57, 58. Hosts were 0.82 to 0.97 busy, and then 0.91 to 0.94 | 46, 42, 48 to 47, 48, 50 |
| [Crossings stay packed](a-packed-crossing.md) until their worker files them | 59, 59, 62 to 64, 63, 64 | 49, 52, 55 to 56, 57, 57 |
| Offline, sockets are looked at only when a frame is due, or soon needed | Level | 52, 49, 50 to 50, 54, 52. Sockets fell from 73 ns to 66 |
| The slab cut counts crossings | Level. It is kept, since the cost is real, and a slab has its own thread between machines | Not timed |

**A wrong guess.** A third more threads should have made eight hosts a third faster, and made them a tenth faster. One host shows the reason: 16 threads need 280 ns a packet, and 31 need 370.
So the guest's cores share something, and an idle one is not all lost. The builders' time also comes out of the workers' now: 16 ns a packet on four hosts and 30 on eight, with their sleep.

## No gain

| tried | result |
|---|---|
| The lower price of a cut, by itself | Level on four hosts, and 50, 54, 52 against 52, 50, 50 on eight. It shortens the lookahead, so the price stays |
| Pinning each host's threads to adjacent cores | 62, 65, 68 against 64, 63, 64 on four hosts; 54, 56, 57 against 56, 57, 57 on eight |
| A frame for each half of the lookahead, not 30% | Level: what the sockets saved was spent waiting |
| One slab a thread | On eight hosts 2 to 14% faster in quiet runs, but 27 against 46 in one with stolen time. One host lost a fifth in its quiet run |
| Four slabs a thread; six threads on four cores | 40, 42, 43; and 34, 38, 38, against 46, 42, 48 |
| A time slice of 0.1 ms for offline workers | Level |
| *Taken back:* offline, a thread stays with its warm slab for 1 ms. The horizon stops at its hindmost slab, so it now changes every two windows | 76, 85, 82 against 88, 83, 92 on one host; 52, 50, 53 against 57, 52, 58 on eight |
| *Taken back:* only [neighbours wait](dense-skies.md) for a short link | It alters only skies with links under 300 km |

## Where it ends

The runs of "after", in M packets a second. Each seed gave one digest. `bench/sharding.py` makes such a table.

| | 1 host | 4 | ratio; aim 0.8 | 8 | ratio; aim 0.68 |
|---|---|---|---|---|---|
| Halyard at scale 4 | 76, 85, 82 | 60, 62, 62 | **0.75** | 52, 50, 53 | **0.64** |
| `close-planes` at 4 | 81, 83, 90 | 60, 59, 67 | **0.72** | 53, 53, 58 | **0.64** |
| Mainsail at 0.4, for 1.5 s | 96, 95, 105 | 71, 75, 79 | **0.78** | 68, 64, 69 | 0.70 |

**Five of the six are misses,** and the sixth is within the noise: an earlier build, with no table of flows and slower links, had 0.59 there. With the warm slab off, Halyard on eight was 0.64 too. The others were not run again.

The limit is no longer one thing. Four hosts may spend 97 ns a packet more than one, and spend 128:

| | ns | what would remove it |
|---|---|---|
| Crossings | 49 | [Fewer of them cost more in lookahead](a-cut-by-traffic.md) |
| Sockets and TLS | 29 | Shared memory, which would help only hosts on one machine, and so only this benchmark |
| Slower hops and downlinks | 20 | Most of it is probably the builders, which each host has, taking a worker's core |
| Waiting | 17 | The busiest host has 2 to 7% more than the mean |
| Following other hosts' flows | 13 | Handing flows on |

**One host** was not timed in turns with 0.4.1 on 32 cores. In separate sittings Halyard had 75 to 85 before and 83 to 92 after, with the warm slab off. Mainsail had 102 to 110 before, and 103 to 110 half way.
In turns on four crowded cores, Halyard at scale 1 went from 17, 16, 20 to 24, 23, 23, by the fourth thread. With three threads each, 4 s took 4.3, 4.6, 4.2 s before and 4.7, 4.9, 4.4 after.
But two more pairs under `perf` gave 195 and 199 ns a packet before, and 193 and 167 after, with no function clearly slower. So a loss of a few percent a thread is neither shown nor ruled out.

## A hot satellite

Letting other threads take its downlinks and deliveries **is not built.** With 15% of all traffic entering at one satellite (`hot-city` at scale 2), one host's 32 threads were 97% busy, at 79, 74 and 80 M packets a second.
So no slab set that pace. That scenario loads an uplink, and a city that downloads as much was not tried. Halyard's busiest satellite has under 1% of the work, which would bind at over 100 threads.
