# A second check of the background, the edge and sweeps

A model that wrote none of them tried these shortly before 0.6.0, while they were still changing. It looked for a wrong figure under `valid`, lost data, hangs and crashes. It found three wrong answers, and none of the rest.

## Method

Most cases ran offline on a ring of 24 satellites, with a table of real packets, once with the setting and once in the exact model. Random worlds had one to three loads, with on and off periods, Zipf weights, events, managed queues, handovers and held outages. Their one to ten real pairs were Poisson, paced or in bursts, and some started late or jumped twentyfold.
Arithmetic, or a Python model of tail-drop links in a row, gave a second answer where one was off. Runs lasted 3 to 8 s, so a point of loss can be chance. The machine was overloaded, so nothing here says how punctual a run is.

## Wrong answers

### A sample drops too many behind a busy link

A Poisson real flow shares a link of 1 Gbit/s with one load, and a second load joins them at the next link. Each run was `valid`, and the first three had estimates of 0.05 points at most.

| loads, Mbit/s | sample | lost in Python, % | by the whole load | by the sample |
|---|---|---|---|---|
| 500 and 700 | 0.25 | 12.7 | 12.4 | 20.8 |
| 200 and 1,000 | 0.25 | 14.8 | 15.6 | 18.3 |
| 700 and 900 | 0.5 | 26.5 | 26.5 | 35.5 |
| 700 and 330 | 0.25 | 2.8 | 3.0 | 8.3 |
| 500 and 520 | 0.25 | 2.4 | 2.7 | 5.2 |

While the first link sends the real packet it sends no other, so the full queue beyond has had time to make room. Lumps lose that. The first fix made a run `late` if a pair lost a tenth, which left the last two rows `valid`. [Every such drop now counts as error](../bugs/sample-drops-too-many-behind-a-link.md), and they are `late` too.

Before those fixes, of 88 random worlds, 6 were refused, 68 were `valid` and within 0.5 ms and a point, and 5 were `valid` and further off. Of the 9 that were `late`, 3 had every pair within those limits.

### A move under slack sends a burst

A steady 85 Mbit/s passes a link of 100 with a queue of 20 ms. One move takes two parkings of 20 ms off its path, so for 40 ms the link gets twice the load. That is 28 ms of backlog, and about 85 packets too many.

| | synthetic packets lost | longest real wait, ms | verdict |
|---|---|---|---|
| No slack, or no move | 0 | 2.2 | `valid` |
| A move, within a slot or as one starts | 88 | 20.0 | `valid` at first, and now `late` |

The first fix marked real packets rough only after a move within a slot. Now any move marks them, and with a lead and slack the sky is cut only once. With slack alone it is cut again at slots' starts, so synthetic figures still have such bursts, as the manual says. I have no figure for a large sky: Halyard at scale 0.1 on six hosts made no move in 20 s. Its 41 pairs were then within 0.45 ms and 0.5 points of a lead without slack.

### Slack changed what a controller achieved

With the balancer and 20 ms of slack, a ring lost 1.01% for 0.65%, and its delay was 75.5 ms for 71.9. With a random cut and 50 ms, another lost 21% for 10%. Slack is again refused with a controller.

## What held

| what | tried | found |
|---|---|---|
| A lead against the exact model | 189 random worlds, and 121 with a moving sky and listed pairs after the new rules for a slot's start | No `valid` run had a pair over 0.3 ms or a point off. Of the first 36 `late` runs, 29 were within that too, so the mark of a rough packet is cautious |
| Hard cases for it | 30 small pairs that fill a link, a short jump, one heavy flow among 100,000, `along`, traffic from orbit, a long queue that is suddenly freed, a burst allowance, rare huge packets | Right, or `late` |
| A cold link before a full one | 12 pairs of loads, with the pair learnt | The lead always loses a little more: 0.2 to 1.0 points, and once 1.9 at 26%, which was 0.4 in a longer run. It is the sample's fault in small. With the pair listed the link was hot, and the figures exact |
| A lead on three hosts | Over 80 of those worlds, and 21 with every bucket hot on one host | The same rows as on one host, and as the exact model |
| Slack | 75 worlds, with random cuts and up to 15 moves | Every packet is counted once, and each replay has the digest |
| Sweeps | 3 of 16 offline runs on four hosts: plain, with slack and with a lead. They met 12 kills, cuts, pauses and wiped disks | Every run counted, had the digest of a run with no fault, and was fetched with the same bytes |
| Joined segments | Three downloads of 20 MB with loss, captured at the receiver | The bytes were intact. Each of 15,928 frames, 7,538 of them joined, was exactly some rows of `packets.csv`, and none came before its last row was due |
| One download at 500 Mbit/s | Three runs, in turn with 0.5.1 | 482.6 to 482.7 Mbit/s, where arithmetic gives 482.7 and 0.5.1 had 481 to 484. A ping beside it took 12 to 16 ms, and 16 to 17 with 0.5.1, whose runs were all `late` |
| Results of 0.5.1 | Four, two in loose order and one of those with slips | Every value and file comes back, with loose order deleted too |

## Faults

Three hosts ran probes under a light synthetic load, with a lead of 4 s, or of 0.3 s with slack. `tools/promises` held the probes' own logs, the clients' answers and the result against [the five promises](../../docs/promises.md): never early, nothing vanishes, one epoch a hop, saved survives, and loss is reported.

| runs | faults | found |
|---|---|---|
| 18 | The front's host or another is killed, paused for 1 s or 4 s, or cut off; or both others are killed | No breach |
| 4 | Three live events, and in two runs a kill and a fourth event | No breach. A link that was down for 1 s lost 50 packets at 50 a second. Replays had every real packet identical |
| 4, offline, with slack alone | A kill, a cut and two pauses | The counts add up. The short pause changed no digest, and the others were `degraded` |

Not tried: a heavy load, real machines, forked routes under a lead, uplinks that are handed on beyond what random worlds do, a sweep of 100 runs on eight hosts, and what repair costs.
