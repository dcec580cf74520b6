# No new hop engine

**Problem.** A hop takes 21 to 29 ns, of which the route, the buckets, the sort and filing take 17. Could another design halve that?

**Tried.** Models built four prototypes beside release 0.4.0, and timed them offline under a frozen sky, on seven threads of a shared Xeon guest. Each figure is the median of three runs in turns, on Halyard at scale 1.5. Differences under 15% are weak.

| design | idea | ns a hop, AVX-512 | AVX2 |
|---|---|---|---|
| The engine | A wheel, a sort by time, and a vector loop | 16.9 | 15.5 |
| Router lanes | Deal a window by router, and step eight routers at once with their buckets in registers | 14.7 | 20.6 |
| The same, with the path in the handle | No route table | 14.8 | 16.2 |
| Link rings | A FIFO for each link, merged at each router. No wheel, and no sort | 7.9, and about 13 with what it left out | |
| Moves only | Count, deal and file handles, and nothing else | 5.1 | |

Router lanes gave the engine's digest on four loads. Its buckets and ordering cost only 4 ns, but counting, dealing, grouping, filing and gateways cost 9, which is already over half.
It also lacked real packets, changing rates, slots and a second instruction set. Link rings needed windows of 524 µs, which use up the 1 ms that a release may be late, and were handed their input sorted.

Not built: an optimistic pass, since finding the 3 to 6% of hops that wait takes a pass of its own; and handles of 8 bytes, which saved under 1 ns, as the cost is for each packet and not each byte.

**Choice.** Keep the engine. The best rival would give 1.1 times end to end. **The wrong guess** was a limit of 8 ns: moving handles alone takes 5, and about 12 is in reach.

## Work that is done once a packet

At true link rates a packet makes two hops and costs 93 ns: 36 in hops, 26 in terminals' links, 25 in births and 6.5 in delivery. The limit is about 30. No part is large, so only local changes help.

| change | gain by itself | state |
|---|---|---|
| Draw jitter and bursts of loss in one short loop for each step of their hashes | `noise_bench` on a busy EPYC guest, three runs in turns: a block of 64 takes 152 to 200 ns, against 232 to 252. A block of 8 takes 45 to 68, against 36 to 52. So about 1 ns a packet under load | Built. The prototype repeated the formulas; here both paths call the same steps |
| Keep each terminal's two noise keys | An estimated 3 ns | Not built |
| Book noisy links in vectors | An estimated 7 ns | Not built |
| Fetch deliveries' buffers and births' rows during the hop loop | An estimated 4 ns | Not built |
