# Fresher cuts, and what a crossing still costs

**Problem.** With slack, [eight guests](where-the-time-goes.md) carry 3.1 to 3.7 times one on Halyard, and the aim is 4.5.

**The limit.** By a profile of one guest, a packet needs about 310 ns of its forwarding threads, without their waiting. Seven threads on each of eight could then carry 180 M packets a second, or 5.7 times one guest. They carried 95 M. So most of the gap is waiting, and not crossings.

## Where the time goes

Halyard at scale 2 for 3 s, on 16 cores of a busy EPYC guest, with 20 ms of slack. Figures are nanoseconds of processor time for each packet, by `perf`, from one run each, and after the changes below. The 32 hosts were starved, so only their first rows mean much.

| hosts | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Crossings a packet | | 0.60 | 0.78 | 1.07 |
| Hops, deliveries and passing between slabs | 204 | 214 | 197 | 251 |
| Births | 32 | 50 | 65 | 112 |
| Link state | 2 | 30 | 41 | 108 |
| A crossing's leaving, encoding and taking in | | 55 | 69 | 127 |
| TLS | | 10 | 20 | 67 |
| Heartbeats and the mesh's other threads | | 20 | 61 | 607 |
| The kernel, looking for work, and the rest | 78 | 157 | 176 | 877 |

Each further host repeats about 2.3 ns of births and 3 ns of link state for each packet, however many there are. **The mesh's own threads do grow:** they take 5%, 8% and 14% of a core on each host.

## Changes

| change | why |
|---|---|
| The coming slot is surveyed early, and cut as late as it can be | A cut went by speeds that were 2 s old |
| Between machines the first cut goes by the speeds since the start | It is due before six spells have passed, and the rehearsal's speeds left guests with 0.5 to 1.0 s of work a second |
| With slack a frame's task runs only to send, or when input has come | A turn that found nothing counted as work, so a host that waited seemed slow. Locks and polling took about 3% of a guest |
| With slack, theft relieves only a host with under half of the best speed | A guest also loses time because it idles. After one was relieved under a lead, the busiest of the others went from 1.3 to 2.1 s of work a second |
| A parked packet's buffer is read and not written, in the loop that hands it over | 4 of that loop's 6 ns were on the write |
| Four times as many flows that cross are remembered | Over half of the look-up's time was in misses of that table |

All but the second, together, on 32 quiet cores, in turns. Halyard at scale 4 ran for 4.5 s, or for 6 s where hosts had four cores each and their frames were delayed by 4 ms. Cells are M packets a second for seeds 1 to 3.

| | before | after |
|---|---|---|
| One host | 80.9, 84.1, 77.6 | 83.8, 73.6, 79.8 |
| Eight, 20 ms of slack | 58.9, 54.6, 53.0 | 55.3, 52.0, 52.9 |
| Eight, delayed, 20 ms | 46.8, 48.1, 44.1 | 50.8, 45.6, 49.1 |
| Eight, delayed, 50 ms | 48.8, 46.3, 44.5 | 46.9, 47.2, 47.7 |

**No gain is shown,** and none was timed by itself. Those hosts are equal, so fresher speeds cannot help them, but the cheaper loops should have. Eight hosts carry 0.66 of one here, where runs of 1.5 s, with no slot's start in them, [gave 0.75](speed-with-slack.md).

Six more pairs of the second row, of 3 s, gave 47.1, 44.4, 45.4, 44.1, 50.9 and 53.7 before, and 46.2, 49.6, 40.8, 49.4, 49.6 and 51.7 after. They follow the time that the machine lost to its hypervisor. **At equal losses the new build is about 3% slower** there, while the delayed rows are level or better. The rarer looks for frames and the larger table of flows are the suspects, and should be timed apart.

## What stands in the way

- **A crossing costs about 110 ns** before the kernel, and the aim was 50. Nearly all the samples are on cache misses: the packet's buffer, the parcel, the flow, a new buffer and the wheel.
- **A guest's speed changes within a slot.** One had work for 82%, 75%, 74% and 60% of four successive seconds. No cut can follow that, and only more slack hides it. Halyard on eight hosts is `valid` with up to 60 ms, by its [displaced packets](true-times.md).
- **A slow guest's threads wait for each other.** The slowest held the others up for 1.4 times its busy time, probably because the network's threads take its cores in mid-window.
- **Nothing moves while a lead is gained, or within a slot.** A move is asked for two rebuilds ahead, which is most of Mainsail's slot.

**Not built: a frame grouped by flow.** The guests' tunnels take about 0.8 of a core, or 11 ns for each byte of a crossing. At scale 6 a flow should have about four packets in a frame of 10 ms. Naming it once would save about a quarter of the bytes, and most look-ups, but costs a second grouping, and gains nothing on thin flows.
