# Regions: a cut by traffic, under slack

**Problem.** Crossings are the largest cost of sharding. [A cut by traffic](a-cut-by-traffic.md) had three quarters fewer on Mainsail, but lost by its short links. With [slack](slack.md) a link's length no longer matters.

**The limit.** With no crossings and a perfect balance, eight hosts carry eight times one. A crossing costs each side about 3.5 hops, and a packet 13.5 on Halyard and 9.5 on Mainsail.

## The partitioner

Figures are forecasts for the first slot, judged on every flow, for equal hosts. Each cell is crossings a packet, and the speed-up that the busiest host allows.

| | 8 hosts | 16 | 32 |
|---|---|---|---|
| Mainsail: planes | 0.49, 5.5 | 0.53, 10.8 | 0.60, 20.4 |
| METIS 5.1, best of four | 0.15, 6.9 | 0.26, 12.0 | 0.41, 21.3 |
| Regions, first version | 0.12, 7.0 | 0.23, 13.1 | 0.38, 23.1 |
| **With the 64th power for small regions** | 0.12, 7.2 | 0.24, 13.4 | |
| Halyard: planes | 0.63, 5.7 | 0.88, 9.4 | 1.08, 15.4 |
| METIS | 0.58, 5.8 | 0.73, 10.8 | 0.94, 17.6 |
| Regions, first version | 0.52, 6.2 | 0.71, 11.3 | 0.92, 19.7 |
| **With the 64th power** | 0.53, 6.3 | 0.74, 11.5 | |

**METIS lost,** by 1 to 12%, in about the same time of 0.1 to 0.4 s. It balances work without the crossings, which fall unevenly. It also cannot start from the cut in force, and every host must work out the same first cut whatever its libraries.
The annealer for planes already had the right cost, so regions needed only a way to gather and merge groups.

| tried | result |
|---|---|
| The eighth power at every level | The busiest host had 5 to 10% more than the least. It pays to overload a host that saves crossings |
| The 32nd at every level | 1 to 3%, but on sixteen hosts a sixth more crossings: large regions can no longer move |
| **The 64th, once a host has 100 regions** | 2 to 3%, with 5% more crossings |
| 24,000 sampled flows on Mainsail; 100,000; a million | 0.14, 0.11, 0.12 crossings. So four for each satellite |
| A second pass, five times the tries, other sizes of region | Within 2%, which is the noise |
| Three times the heat | 4 to 13% worse |
| An idle satellite's weight of 2% in all, as for planes | One host gets most idle satellites, and so too little work. It is now 0.2% |

## A cut grows old in one slot

Eight hosts, with the speed-up in each later slot.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Halyard: planes, cut for slot 0 | 4.7 | 4.8 | 4.9 | 5.1 | 4.9 |
| Planes, cut again | 5.8 | 5.7 | 5.6 | 5.6 | 5.8 |
| Regions, cut for slot 0 | 5.3 | 5.0 | 5.3 | 5.3 | 5.0 |
| **Regions, cut again from the last** | 6.2 | 6.2 | 6.1 | 6.2 | 6.3 |
| Regions, cut afresh | 6.2 | 6.3 | 6.2 | 6.2 | 6.3 |
| Mainsail: planes, cut for slot 0 | 5.3 | 5.6 | 5.5 | | |
| Regions, cut for slot 0 | 6.3 | 5.8 | 5.8 | | |
| **Regions, cut again from the last** | 7.0 | 6.9 | 7.1 | | |

So most of the gain needs [a new cut in each slot](cutting-again.md), which moves 4 to 17% of the work. A sweep's runs share one cut, and lose that.
Mainsail's crowd in Japan starts at 20 s, and had been counted from the start. That is a third of one host's share, so forecasts now count only the traffic that is on.

## With no slack

Mainsail's busiest shell has planes 1.6 ms apart. Kept whole it allows 4.5 times one host, with 5.5 ms of lookahead. Cut, it allows 5.5 times on eight hosts and 10.7 on sixteen.
The choice had counted only the time for frames' trips, which is nothing beside a heavy load. But a short lookahead also costs frames and waiting in proportion to the work: 18% on Halyard, from 3.8 ms to 1.5.
So work is now stretched by half of a trip over the lookahead. Eight machines keep that shell whole, and sixteen still cut it.

On one machine the whole shell gave 41 and 56 M packets a second, and the cut one 52 and 52. With a trip of 0.6 ms the rule still cuts it there. Between real machines the two have not been timed.
