# The hop without branches, and what a window waits for

**Problem.** Two things set the highest valid scale. One is the mean cost of a hop. The other showed when every turn was timed at scale 3 on 14 workers: a
turn usually took 77 us of its 125, but 107 to 147 us through the last 4 ms of each slot, and 298 us at each epoch's start. Lateness reached 1.9 ms at every
slot change and nowhere else. Each packet in flight was reading its pool slot to learn its destination, and each router was fetching its new delays on its
first packet, one cache miss after another.

Figures are from `perf` on a Zen 5 guest unless they say Zen 3. Its speed drifted by up to 75% with its neighbours, so versions ran side by side on the same
cores, or in turns.

**Slot changes.** The handle now carries its destination. That took the size's field down to 11 bits, so a packet over 2,047 B takes the slow path. Routers that
had packets in the last epoch are refreshed in order at the next one's start, and idle ones still cost nothing.

| turn, as a multiple of the usual one (7 workers) | before | after (`f17b11b`) |
|---|---|---|
| last 2 ms of a slot | 1.76 | 1.35 |
| first of an epoch, which also takes births | 4.2 | 3.5 |
| first of a slot | 5.5 | 4.9 |

A new block of births is drawn from 2 ms before each epoch's end, so at a slot's start, where all wait for the last, some worker was always in the middle of a task.
None is now begun within 250 us of an epoch's start. With a slot every 100 ms on 10 workers of a busy guest, the slot's first turn ended 0.50, 0.55 and 0.69 ms after
its window's start, against 0.83 and 1.02 in the runs between, and 0.40 in one quiet run of the old code. Prefetching the links that change hands gained nothing.

**The hop.** A quarter of hops leave the usual way, for a terminal, a gateway or another worker, and each was a mispredicted branch. Now every plain hop ends
alike: the packet is appended to the list that its link names, and the way down to a terminal is a stand-in link that lets everything through. Each list then
has its own loop. A packet that needs anything else stops the loop before it has changed a bucket, and takes the general path, which real packets always take.

| tried | ns a hop in the part named | kept |
|---|---|---|
| no prefetch of buckets, trusting the processor to overlap them now that nothing is mispredicted | loop: 25.6, against 11.2 with it | no |
| next window's packets fetched in shares during this one | sort: 2.9 against 4.5; on Zen 3, 2.9 against 3.3, which is what the fetching costs | yes |
| delivered packets' slots fetched first, into the second-level cache | delivery: 2.8 | no |
| the same, last and into the first level | delivery: 0.8; on Zen 3, 1.5 against 3.2 with no early fetch | yes |
| a link's number worked out once, in the pipeline | loop: 8.5 against 9.2 | yes |
| each packet compared with its five neighbours in vectors, in place of a table of each router's last time; vector prefix sums | sort: 2.3 against 3.0 | yes |
| prefetching the wheel's next line; blocks of 48 packets for 128 | no difference | no |
| BMI2 and AVX2 for the whole engine; 62.5 us windows | all: 26.6 and 26.9 against 26.8 | no |

The losers were throwaway patches of a line or two. [docs/performance.md](../docs/performance.md) has the whole engine beside the first working version.

**Wrong guesses.**
- That removing the branches would be most of the gain. Alone it gave about 8%. The loop is 110 instructions at over four a cycle, so it is bound by their
  number, and what remains is spread thinly: on Zen 3, of 33 ns, the loop has 12, and five other parts have 2.5 to 4 each.
- That the route table was the main traffic to memory. Counting lines showed a worker touching 2,200 of its lines in one window, but only 9,200 in sixteen. The
  wheel and the pool miss more. Source routing and packed tables were dropped on that count, unbuilt.
- That better weights would even out the workers. The busiest had 1.06 to 1.26 times the mean with old weights and new, and which one it was followed the core
  and the second, not the slab.
