# Placing by shell

**Problem.** [The annealer](balancing-hosts.md) gave a host about three runs of planes, so half of the pairs among eight hosts shared a cut link. Such a pair has 3.6 ms of lookahead.
A pair that meets only through gateways can have 5.6, and needs fewer frames.

**Built** (`5ce58fa`; the commit before it has the old design under the same benchmark). Annealing moves one plane at a time, so it cannot move a shell. It now starts from the best of
400 rows, four times over. A row has the shells and the hosts in random order, each shell turned at random, and a host's run ends with a shell where that is near. Each cut between two planes
has a price: 7% of the load, if there are as many cuts as hosts. A shell is whatever links join, so no sky is special.

Halyard for 600 s, by `placement_bench`, as old / new. "Busiest" is the mean over slots of the busiest host's work.

| hosts | pairs that share a cut | crossings a packet | busiest, M hops/s |
|---|---|---|---|
| 2 | 1 / 0 | 0.30 / 0.30 | 145.6 / 146.7 |
| 4 | 2 / 0 | 0.51 / 0.48 | 80.1 / 81.2 |
| 8 | 11 / 5 | 0.68 / 0.66 | 44.7 / 45.9 |
| 8, for 20 s | 14 / 6 | 0.72 / 0.67 | 42.1 / 42.1 |
| 8, one at half speed | 14 / 5 | 0.72 / 0.64 | 48.0 / 48.2 |
| 16 | 33 / 14 | 0.90 / 0.79 | 25.9 / 26.1 |
| 32 | 61 / 32 | 1.28 / 1.07 | 16.2 / 16.1 |
| 64 | 97 / 67 | 1.75 / 1.60 | 11.7 / 11.8 |

So half of the pairs go, and up to 16% of the crossings, for at most 2.6% more work on the busiest host. These are forecasts: the two designs were not run in turns on machines.

With 150 rows and a hotter start, prices of 2, 5 and 12% gave 1, 0 and 0 pairs on four hosts, and 7 each on eight. The search mattered more than the price.

**Wrong guesses.** That eight hosts would end with three pairs. Three shells of 27, 24 and 24% halve well only if the small shells fill the other two hosts evenly, and their crossings count too.
And that crossings would fall much: most are relays between shells, which no cut avoids.
