# A packed crossing

**Problem.** A packet that changed host was handled in about ten passes, and [they took 140 ns](where-eight-hosts-time-goes.md) on 32 cores, beside TLS and the kernel. The aim was half, with no more bytes.

**The floor** is set by cache misses, not by passes. The sender must read the packet's buffer. The receiver must write a new one and file the handle, which is what a birth costs: 19 ns.
It also needs the flow's destination, and that destination's column. And each line of a parcel changes cores twice.

## Options

| option | verdict |
|---|---|
| Workers write wire records of a fixed width | 12 bytes for 10.3, since each must name its entry point. Not built |
| Each worker packs a batch of its own | It posts every 0.25 ms, so a batch has about 30 packets on eight hosts, and fewer on more. Posting less often would delay real packets. Not built |
| The sender sorts by the receiver's slab | Every host must then work out every other's slabs. Runs of one entry point give the same for nothing |
| Send the destination and its column too | Saves two misses, for 40% more bytes. Not built |
| **The frame's task deals out runs, and workers unpack them** | Chosen |
| **16 bytes from a worker to the frame's task** | Chosen. A packet that does not fit, by its age of over 1 s or its word, goes in a parcel of whole ones |
| **Each worker remembers the flows that cross to it** | Chosen |

The bits on the wire are the same in number, but the starts of runs and their entry points are now lists of their own. So every record has one width, and a worker can start at any.

**A batch is dealt out by the slot of its earliest packet.** Before, each packet's own slot was looked up, and those out of sight were held one by one. No worker can finish that first slot before it has its share,
and none starts the next before all have finished. So a worker can still pass on the packets of later slots, as it does its own. A host that is behind now holds 10 bytes a packet, not 24.
In loose order, only a batch whose earliest packet has slipped is unpacked under the border's lock, where every batch was.

## What each gained

Nanoseconds for each packet on four hosts of Halyard, where half of the packets cross. Every pair had equal digests.

| change | measured | before | after |
|---|---|---|---|
| Packed until the worker | 32 quiet cores: decoding and routing; taking in | 15; 55 | 3; 43 |
| 16 bytes | Four crowded cores, by `perf`: gathering, over the hops' own time | 0.044 | 0.019 |
| Remembered flows | The same: unpacking, looking up and filing | 0.20, 0.21; an earlier build had 0.15 | 0.14 |
| 16 bytes | 32 cores, in separate sittings: gathering and encoding, with the packets' new word | 17 | 13 |
| Remembered flows | The same: taking in. On eight hosts of Mainsail it went from 46 to 36 | 45 | 44 |

**Half is missed.** On 32 cores a crossing now takes 102 ns where it took 138, beside 60 in the sockets: 31 to leave its slab, 27 to be encoded, 6 to be dealt out, and 38 more than a packet from another slab to be taken in.
The table of flows gained much less there than on four cores, and why is not known. The sender's side is the larger part now, and only a worker that packs its own batch would spare it a change of cores.

**Wrong guesses.** Taking three passes away first gained only a sixth, on four cores. Two things were left.

- A buffer's number came back in a `std::optional`, by way of the stack. Loading it waited for the stores before it, which had missed the cache. That was 47% of the filing loop.
- Prefetching did not hide the flow and the column: the prefetches themselves took two thirds of the loop, whether in a row or spread through it. That looks like walks of the page tables, which are long in a guest, though no counter was there to show it.
  A worker's table of recent flows lies on about 64 pages, where the two tables lie on over 5,000.
