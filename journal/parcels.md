# Parcels in place of rings

**Problem.** Each pair of slabs had a ring, and a slab looked at all of its rings in every window. With 30 slabs a ring carried about six packets a window, for a shared counter each way and two or three half-filled cache lines.
That grew with the square of the slabs, and was why two slabs a thread cost a tenth more a hop. A full ring also needed a backlog, a flag for it, and a waiting slab that still emptied its rings.

**The observation.** Most packets that change slab go by way of a gateway, and are not due for 3.8 ms or more. They need not be handed over every 125 µs.

**Chosen** (652f924). A sender fills a 2 kB parcel in its own cache, and posts it when it is full or its earliest packet is due within 2 ms. The sender's watermark covers what it still holds.
A receiver has one inbox, and keeps the parcels that it empties, since it will write to lines that it has just read. Nothing refuses, so the backlog and its flag are gone. Packets to and from other hosts go the same way.

Offline, Halyard at scale 1.2 for 3 s on thirteen 8-core Zen 5 guests, one run of each on each, in M hops a second:

| | median | range |
|---|---|---|
| rings, one slab a thread (f811ea2) | 285 | 205 to 413 |
| parcels, one slab a thread | 259 | 173 to 391 |
| parcels, two slabs a thread | 321 | 210 to 410 |

So the second slab now gains what it used to cost. Why the middle row is below the first was not looked into; the two also differ in their scheduler.

**The price.** A slab may lead the hindmost by no more than 2 ms, where its links might have allowed 3.6. By then the hindmost is late in any case.

**For other hosts** a parcel is posted on a grid, or at once by a slab that is about to wait for a peer. Without the second rule two hosts with a short link between them would each hold what the other needs.

**Not built.** Watermarks for each pair of slabs. Gateways join every slab to every other within 3.8 ms, so they would put off a stall's spread by about a millisecond.
