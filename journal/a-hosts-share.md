# What one of many hosts holds

**Problem.** Under 42,000 satellites and 10 million terminals, each of eight hosts took as much memory as one host alone: 8.2 GB over a slot's start. The aim was 2.5 GB, and no work that every host repeats.
But any host must be able to take any satellite within a second, with no help from one that has died.

**Method.** `bench/large_sky.py`, offline at scale 0.01 for 6 s. Every run of it had the digest of the program before. Starts are from a quiet guest with 32 EPYC cores and no AVX-512; other times are from a busy one with it.

## Memory

| what | before, GB | now | how | its cost |
|---|---|---|---|---|
| Two route tables | 3.0 | 0.35 to 0.6 | Only the rows of the host's own satellites, and of gateways | A `down` or a gained satellite solves the table again, where one host mends it |
| Terminals' links | 1.6 | about 0.4 | States are lent to the terminals that the host serves | 11 to 13 ns a packet on Halyard. So it is done only from 5 million terminals, or where all is in the cache |
| Flows' records | 1.3 | 0.5 | 24 bytes in place of 64. A flow's law is worked out in vector lanes when it wakes | A birth takes 19.0 ns in place of 18.0, or 23.2 in place of 19.8 with AVX2 (`traffic_bench`, one pair). In a whole run it was 4 ns a packet |
| Sites and weights | 0.56 | 0.24 | A position follows from its normal | A square root for each link and epoch, in vector code. Not timed alone |

| each of eight hosts | GB at the peak |
|---|---|
| With small records and lent links | 6.2 |
| And its own rows | 3.1 to 3.5 |
| And small sites | 2.8 to 3.2, read just before the slot's start. Over 21 s the peaks were 2.9 to 3.6 |

**The aim is missed.** What every host still holds of every terminal is 200 bytes, or 2.0 GB: two flows at 42 bytes, two slots at 20, 36 for its site, tree and gateway, and about 40 for links.
These would each save a little. None is built, since together they leave the fullest host near 2.7 GB, and two of them add work to every birth:

| | GB |
|---|---|
| A flow's state packed in 16 bytes, with an escape | 0.16 |
| Outages' ends drawn again when they are read. The slot's digest covers them, so each slot would draw them all | 0.16 |
| A `Flow` of 12 bytes | 0.08 |
| No memory of an idle uplink. A change that gives it a burst needs that | 0.08 |

### Rows

A table keeps its layout, and rows that are never written take no memory. An entry is now its port plus one, so those rows read as no route: any worker may drop a packet for an unreachable destination, even at another host's satellite.
The hop's loop is unchanged.

A host still follows two kinds of route through others' satellites: those between endpoints, for `paths.csv`, and the forecast's 24,000 flows, for its slabs. `RouteTracer` walks them while a block's distances are in the cache.
If an endpoint changes satellite and the table does not, only the lacking columns are solved. Where tracing would take longer than solving, the table stays whole.

| not built | why |
|---|---|
| Sweeping outwards from the host's own satellites, with the first port in a distance's low bits | It would share out the time too, about fourfold on eight hosts. But it gives no route between two other hosts' satellites, so the forecast could not tell what passes through |
| Sharing out the columns, and sending rows | 190 MB a slot to each host, and a lost host's columns would hold up all the others |
| Keeping equal cache lines of the table once | Another dependent read in every hop |

### Links

`LinkPlaces` lends a terminal a place when its link is first refreshed. No worker leaves a slot before all have finished it, so once its handoffs are done nobody touches another host's terminal.
The first worker then takes idle ones back, 128 in a window, and each task of births does so for uplinks.

**A slip.** One read of a link's state still went by the terminal's number. Only the plain model's random scenarios with outages on four hosts or more showed it. That is why small scenarios lend places too.
**Wrong guess.** That a smaller table would pay for the second read. It did not, on Halyard.

## Work that every host still repeats

Halyard at scale 1 for 4.5 s, by `perf`, one run each. These are milliseconds of all hosts together, for 88 million packets.

| | 1 host | 8 hosts | on each of eight |
|---|---|---|---|
| Waking, stepping and skipping flows | 1,120 | 3,750 | 0.07 of a core for others' flows |
| Building link state, with the start and the 2 s ahead | 930 | 5,400 | 0.1 of a core, which forwards nothing |

**Flows are not handed on.** Following them costs 30 ns a packet there, and about 26 of 500 at a higher load on 32 cores. Sending 24 bytes for each flow that changes host would save most of that, or about 4% of the work.
But a host that takes over from a dead one would then step its new flows from where it last had them, which may be the run's start: by estimate a second for each hour under the large sky, where a takeover has one second in all.

**Handovers and sweeps are not shared out.** A host needs every terminal's satellite, to route to it. Choosing one takes 100 to 900 ns, and sending it would take less. But slots would then depend on the network, also those that a change or a long queue builds on the spot.

## The start

| | before | now |
|---|---|---|
| One host of the large sky on 16 cores, s | 3.4, 4.4 | 3.11, 2.94, 2.79, on another such guest, which was less quiet |
| 64 hosts of Halyard on 32 cores, s | not run | 9.5, 11.4, before the last three steps below |
| Eight hosts of the large sky on 32 cores, s | not run | 10.1 |

Groups are now placed side by side, an entry's powers are worked out in ranges, and flows are merged in parts. With the first two, one host took 3.18, 3.19 and 3.25 s.
Without AVX-512 the first slot's draws take 0.5 s of all 16 cores, and `run`'s preview repeats them and the routes: 0.7 s in all.

**64 hosts miss their 5 s,** and are short of cores. Starting their processes takes 1.5 s. About 8,000 TLS handshakes take 3.5 s, or 90 seconds of a core. Each host's set-up takes 1.9 s of a core, or 4 s in all.
That guest's OpenSSL is configured to prefer P-384, which it computes in slow generic code. skein leaves that choice to the machine. One handshake for each pair of hosts, in place of four, would save about 2.5 s,
and one search for the placement, in place of 64, about 1 s.
