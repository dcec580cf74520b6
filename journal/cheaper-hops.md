# A cheaper hop with small slabs, and a slot's first window

**Problem.** Two slabs a thread halve a window, so its fixed costs and cold lines weigh more. The aim was 1.25 times `f811ea2`'s hops a second offline, and then 1.6.
**The result is about 1.2, so the aim was missed.** No answer changed.

**Method.** Three 8-core Zen 5 guests, held to AVX2. Halyard offline at scale 1.6, on 7 threads with 28 slabs, so that a slab's share of the second-level cache is what it is
with two a thread on a Zen 3. A guest's speed moved by a quarter between runs. So `perf` samples of each part were divided by hops, and scaled so that drawing births
costs 2.5 ns. That repeats to about 2%. Each figure is from two or three runs of 2 s on each guest, in turns. Of about 520 runs, two lost over 2% of a core to the hypervisor.
Two batches overlapped by mistake, and their figures are not used.

| ns a hop | before (`13f3494`) | after (`cccebe5`) |
|---|---|---|
| hops, their filing, and collecting those that leave | 12.1 | 8.6 |
| the sort | 3.5 | 2.3 |
| handing packets between slabs | 2.3 | 1.9 |
| downlinks, and both directions' geometry | 1.9 | 1.7 |
| taking births | 1.8 | 1.2 |
| drawing births | 2.5 | 2.5 |
| delivering | 0.7 | 0.7 |
| the rest | 1.6 | 1.2 |
| all | 26.4 | 20.1 |

M hops a second by the wall clock, in runs of 3 s, in turns. They gain less than the scaled figures do.

| | `f811ea2`, 1 slab a thread | before, 2 | after, 2 | before, 4 | after, 4 |
|---|---|---|---|---|---|
| one guest | 266, 308, 359, 344 | 304, 307, 340, 322 | 351, 396, 395, 402 | 278, 312, 292, 311 | 366, 373, 349, 367 |
| another | 330, 330, 261, 382 | 365, 346, 317, 329 | 413, 412, 427, 416 | 304, 287, 332, 318 | 376, 329, 396, 359 |
| other cities, scale 1 | 243, 294, 311 | 271, 306, 261 | 290, 319, 362 | | |
| hot city | 342, 313, 317 | 311, 281, 300 | 382, 342, 377 | | |
| mixed sizes | 293, 295, 252 | 294, 288, 244 | 342, 340, 315 | | |
| catalogue | 249, 231, 276 | 249, 235, 258 | 352, 254, 319 | | |

An earlier round, one change short (`aab32af`), gave 1.23 and 1.14 times `f811ea2` on the first two rows. This one gives 1.21 and 1.28.

## What was kept

| change | ns saved |
|---|---|
| Fetching a list's line in the wheel 8 packets before it is written. A chunk fills over many windows, and has left the cache by then | 1.4 |
| A block's addresses, hops and filing as three short loops. Routes are fetched two blocks ahead, and links one. The wait for a route was a quarter of the hop loop, and is gone | 1.7 |
| The sort's loops compiled for each instruction set and unrolled, with the next chunk fetched. The scan for shared bins compares the courses' low halves as they are | 1.2 |
| A scalar hop for groups in which two packets share a router, in place of vectors of one lane | 0.4 |
| Each worker lists the chunks that have births for it, once a block, and not in every tranche (`cccebe5`) | 0.2 |
| Births are taken after deliveries, into the buffers just freed (`aab32af`) | 0.15 |
| Only births that share an uplink are sorted (`276f604`) | 0.15 |
| Fetching a parcel's lines before they are written; a satellite's position before its link's geometry | 0.4 |

Several were measured together, so the shares are rough.

## What lost

Those with no commit were throwaway patches.

| design | result |
|---|---|
| Slabs as regions of the Earth, across all shells | Relays stay in their slab, but 28% of hops cross, not 11%. Handing over doubles: +2.1 ns, against 1.2 or less saved in hops and births |
| Slabs as tiles of 7, 14 or 28 planes, cut along their rings | 12 to 13% of hops cross. No gain beyond the noise |
| Every hop scalar, with no twins to fear | Hops: 11.3 against 9.6 |
| No prefetcher, now that other slabs run between two windows | Saves 0.5, and the sort and delivery lose as much |
| Chunks of 64 packets in the wheel | The sort: +1 |
| Filing in two passes, claiming places and then writing (`eff978f`) | +0.25, once the lines are fetched ahead |
| Routes three blocks ahead; no fetching of routers | +0.3 each |
| Half as many bins in the sort | +0.2 |
| Prefix sums on 8 lanes | Saves 0.06 |
| Sorting space for each thread, not each slab | None |
| Fetching the coming births during the hops | Moves 0.3 from births to the prefetcher |
| Fetching delivered packets' buffers 16 or 32 ahead, as they are delivered | Delivery: 2.0 and 1.4, against 0.75 |
| Summing a window's deliveries in registers | None |
| Fetching the next 64 lists' tails at a window's start (`cccebe5`) | None |
| Booking fresh downlinks while the others' geometry is fetched (`2122634`) | None |
| Eight lists in an inbox, so that parcels' headers are read side by side (`964e2dc`) | None |
| Writing births past the cache; reading them and sites without keeping them | +0.25; +0.15 more |

Not built: a packed route table, since the loop no longer waits for routes; and LTO, which had been within the noise. No structure's cost was bounded by leaving it out:
the bounds are the shares of samples at its loads.

## A slot's first window

Every turn was timed in real time, at scale 0.7 on 14 slabs. A usual window took 25 us. These are single runs with two slot changes each, on the quietest guest.

| | before | after |
|---|---|---|
| a slot's first window | 426 us | 241 us |
| of that, adopting the slot | 353 us | 174 us |
| mean lateness at its worst, after a slot's start | 1.8 ms | 0.9 ms |
| and after an epoch's | 0.6 ms | 0.24 ms |

Most of it was `Downlinks::adopt`, which read each watched terminal's geometry one miss after another. It now fetches 64 at a time. And a block of births was begun 2 ms before
each epoch, so threads that waited for a slot's start took up tasks of 150 to 400 us. A block now starts 2 ms after. The table does not include watching fewer links
(`c873b95`), or preparing links ahead (`62c0ee7`).

## What stops it

No part is large, and most wait for memory. On these guests a chase through 6,000 lines, one to a page, takes 15 ns a step though they fit in the second-level cache,
and huge pages hardly help. So the host's pages are probably small, and each random read of a buffer, a terminal or a chunk also misses the TLB.

**Wrong guesses.**
- That cold routes slow the 100 ms after a slot starts. Routes are warm within 1 ms. Packets that were aimed at another satellite go further, so there are 12% more hops for 50 ms.
- That page faults make a run's first 50 ms late. The forwarding threads take about 20 then, and stall for 20 to 40 ms in any part of a turn.
  It is probably the applications, which shared those 8 cores. In six runs of 4 s at scale 0.7, 1.6 to 7% of releases were late, by up to 21 ms. In six without them it was 0.05 to 0.28%, by up to 6 ms.
- That a shorter chain of dependent instructions would speed the hop. Working out sizes and times two blocks ahead changed nothing.
