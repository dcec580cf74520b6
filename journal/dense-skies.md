# Slabs in a dense sky

**Problem.** With several hundred planes in a shell, links between them are 30 to 100 km long, which is one or two windows. One that is cut between slabs makes all of a host's slabs wait for each other in every window.
On a guest that lost much time to its hypervisor, 31 threads had been a quarter busy.

**Measured again,** offline on a quiet 32-core EPYC guest: Halyard's traffic at scale 1 for 1 s, under one shell of 400 planes of 30 at 70 degrees. Variants took turns, with three seeds, and gave equal digests.
The three trials also had [a change to the choice of slab](where-eight-hosts-time-goes.md#no-gain), which gained nothing on other skies.

| | M packets a second | threads busy | ns a packet in hops and sorting | in choosing and resting |
|---|---|---|---|---|
| **As it is** | 24.7, 23.4, 24.7 | 0.71 | 570 | 371 |
| Keep more short links whole: go on past the first cluster that is full | 24.1, 24.3, 25.7 | 0.77 | 629 | 316 |
| A second watermark for short links, which only the slabs at their far ends wait for | 25.8, 24.2, 27.0 | 0.98 | 729 | 98 |
| Both | 27.3, 23.7, 25.3 | 0.93 | 715 | 187 |

So on a quiet machine the threads wait for three tenths of their time, not three quarters.

**The wrong guess** was that this time could be had back. The second watermark removed nearly all of the waiting, and gained 5%, because each hop became slower. A blocked thread takes another's slab out of its cache,
and [these cores slow each other](where-eight-hosts-time-goes.md) when all are busy. The two causes were not separated. That trial also hung in `ShortLinks.ThatAreCutBetweenSlabsChangeNoFate`, which passes without it, and the cause was not found.
It is in the history, and was taken back. It would not help against stalls either, which outlast any lookahead.

**Left.** On four hosts this sky ran at 8 to 9 M packets a second: placement found no long cut, and gave one host nearly all of it. It judges the load by packets, and here each makes about three times Halyard's work. It should count hops.
