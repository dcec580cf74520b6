# A frame's trip, and the software's share of it

**Problem.** Eight machines caught up at 1.5 times the clock, where a bare exchange of the same bytes reached 2. From a reading of the code we blamed polled handovers, host-wide locks, 17 copies of each packet, and a step between frames that grew with the lookahead.
Two local hosts with a cut link of 0.45 ms also fell 3.5 s behind in 5.

All runs are Halyard with 6 ms of access delay on eight 8-core guests, unless stated. The **pace** is run time over wall time, offline. The **floor** is a program that waits and sends as skein does, and only spins in between.
The guests' noise changed from minute to minute by more than any change here. So variants were compared inside one run, from a build that took the next variant at each second of run time. [Every run](logs/runs-between-machines.md#after-the-work-on-the-exchange) is listed.

## The trip

Stamps at each stage on one host, before any of these changes. Median, p90 and p99, in µs.

| stage | real time, scale 2 | offline, scale 2 | offline, scale 0.25 |
|---|---|---|---|
| From the last worker's window until the frame is begun | 95, 305, 1,765 | 55, 210, 1,150 | 20, 75, 285 |
| Encoding, encrypting and sending | 65, 150, 415 | 35, 110, 375 | 15, 40, 120 |
| From encoded to decrypted at the peer | 1,055, 1,795, 3,575 | 860, 1,845, 5,195 | 770, 1,325, 2,275 |
| Of which, waiting for a look at the socket | 60, 115, 400 | 15, 185, 1,785 | 5, 75, 985 |
| Decoding, routing and raising the watermark | 40, 110, 270 | 20, 75, 265 | 5, 25, 120 |
| From there until a waiting worker has run a window | 115, 230, 495 | 95, 190, 410 | 45, 115, 210 |

A bare UDP packet between the same idle guests took 630 to 950 µs one way. **So the main guess was wrong.** The software's share of the median is 0.1 to 0.4 ms of 0.9 to 1.4, and the network's tail sets the pace: each step waits for the slowest of 56 streams.
In turns with the floor at scale 2, the unchanged program read 1.24 against 1.43, 1.27 against 1.25, and 0.94 against 0.84.

The p99 of the first row may overstate it, since the window at which a frame fell due is only inferred. The p99 of the fourth was real. Offline, the sockets were looked at by run time, which stands still while a host waits. So nobody looked while the threads drew a whole block of births.

## What each change gained by itself

| change | gain |
|---|---|
| Reno from a socket's start (005316d) | Where BBR is the default, its pacing no longer holds a frame. Over a round trip of 8 ms its packets leave within 21 µs, where they had taken 0.9 ms |
| An entry point once for each run of crossings (807c2de) | 11.6 to 10.7 bytes in frames of 600, and 11.5 to 10.1 in frames of 3,400. Nothing at 80. Encoding went from 7.3 to 11.1 ns, and decoding from 11.9 to 5.4. Random records with 300 entry points |
| A table of entry points' workers; peers are scanned only when one has moved (b493e0d) | Not timed alone. Routing and publishing had been 1.7% of a host's forwarding time, and publishing only 0.1% of it |
| A lane is called by the last worker's post, and by a frame that a waiting host needs (fb56097) | **The short link: from 3,456 ms late to 1 ms.** In real time the first row falls from 80 to 45 µs. Offline the fourth's p99 falls from 1,670 to 590 µs. The pace is level: 1.53 and 1.48, or 2.16 and 2.13 at scale 0.25 |
| A crossing is written in three stores (5c7aafc) | It had been built on the stack, and loading it waited for the previous store to another core's cache. Handing over and dispatching fell from 2.3% of a machine to 1.2%. That build also prefetched 16 leavers ahead, which was not kept, so this is an upper bound |
| One step: 30% of the lookahead, at most 2 ms (9344f31) | See below |
| Pinning offline (eb139f6) | 1.26 to 1.36, 1.52 to 1.62, and 2.14 to 2.28 at scale 0.25, with five, six and four threads |
| A thread for each 175,000 packets a second (eb139f6) | At scale 0.25, four threads against one: 1.41 against 0.82, in one pair of runs, the second of them noisier. Against 0.3.0, which has one, the pace was higher in all four pairs, by 15 to 60%. Not measured in real time |
| A quarter of the cores for the network (983c214) | **Pinning had been a mistake at seven threads,** which is what a heavy offline run got. It was 7 to 15% slower than 0.3.0 at scale 2. In one turn six pinned threads had 0.87, seven pinned 0.72, and 0.3.0's seven free ones 0.78 |
| Frames are copied outside the detours' lock, and queued without waiting for a send (0f0d719) | Not timed. It shortens the time in which a descheduled thread holds every lane |

## The step

The old step was the lookahead less 2.5 ms, at most half of it, and halved when late. The first figure of each pair is the step across a cut, in ms, and the second is elsewhere.

| step | pace at scale 0.25 | at 2 | at 8 |
|---|---|---|---|
| old, which offline is 0.6 and 1.4 | 1.87; 2.28 | 1.21; 1.62 | 0.48 |
| 0.375 and 0.625 | | | 0.50 |
| 0.5 and 0.75 | 1.62 | 1.23 | |
| 0.75 and 1 | ; 2.02 | ; 1.54 | |
| 1 and 1.375 | ; 2.17 | ; 1.58 | |
| 1 and 2 | 1.67 | 1.26 | 0.53, with longer segments |
| 1 and 2.75 | 1.62 | 1.15 | |
| 1.25 and 2.75 | 1.60 | 1.15 | |
| 1.875 and 2.75 | 1.49 | 1.17 | |

A semicolon parts two runs. The optimum is flat, since shorter steps lengthen the trip: with 0.5 and 0.75 its median rose from 770 to 980 µs.
In real time the old step was 1.25 and 2.75 ms. With 1.125 and 1.625, the age of a host's news from its hindmost peer fell from 4.3 to 3.4 ms at the median, and from 14.4 to 7.9 at p90, for a quarter more frames. With 1 and 2 it fell from 3.9 to 3.25, with p90 level. With 1 and 1.375, p90 rose from 5.3 to 8.6.
Real packets wait for that news, so **one step** was chosen, and the halving went. At a light load it may cost 5% of the pace.

## No gain

| tried | pace, or what was seen |
|---|---|
| Sleeping 50 µs in place of yielding | 1.23 against 1.26; pinned, 1.30 against 1.36 |
| Spinning with no yield, pinned | 1.35 against 1.36 |
| A time slice of 0.1 ms offline | 1.30 against 1.30; unpinned, 1.20 against 1.23 |
| Pinning to the last cores, where the guest's network interrupts are | 1.22 against 1.30 |
| Segments of 56 kB in place of 24 | 1.26 against 1.21, 1.74 against 1.87, and 0.44 against 0.42 |
| No turns for lanes in an idle offline thread | 1.52 against 1.48 |
| Looking every 260 µs in real time | Adds 45 µs to the median wait. The age of news is level |

## Not built, and what is left

**Workers writing wire records themselves** would save the gathering pass, which is 1.3% of forwarding time. But each worker's batch would need its own header, for about 100 records.
**A lock for each peer** would not stop a descheduled thread from stalling the host, since the lane or the slab that it holds does so anyway. Copies of a frame's bytes do not show in a profile.

**Together the changes raise the pace only at a light load.** At scales 2 and 8, in an hour when the floor itself hardly kept pace, they are level with 0.3.0, although one host's engine had become faster too. Hosts were 20 to 70% busy.

**Two thirds of the bytes is out of reach.** A crossing's time, age, flow and hops hold about 78 bits between them, and the digest needs each exactly.

At scale 8 a crossing costs about a fifth of a host's work, most of it four cache misses: its buffer, its flow, its new buffer and its destination's column. Putting gateways off costs 7%. Hosts were 60 to 80% busy, and waited mostly for the one that lost most to its hypervisor.

Loose order still routes each crossing under the border's lock. In one run the lockstep test chose it, and lanes then waited up to 0.1 s for each other after each slot's start.
