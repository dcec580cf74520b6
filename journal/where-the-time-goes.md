# Where the time goes on eight machines

**The question.** Eight machines carry two to three times one, and not eight. Before choosing what to speed up: are they busy, waiting, or held by the last one, and does slack change that?
One machine cannot tell, since its hosts share cores and talk over loopback.

## Method

Eight EPYC guests of 8 cores, with round trips of 3 ms or more, ran commit fa372f0f. It was a good hour: they lost 1 to 2% of their time to the hypervisor.
Halyard at scale 6 and Mainsail at 0.5 ran offline for 6 s, in exact order and with 20 ms of tapered slack, in turns. Cells are for seeds 1, 2 and 3, or are their range.
Workers' shares are from `waits.csv`, and the machines' from `/proc/stat`, read ten times a second.

The **limit** is the run's packets over the sum of the guests' rates alone, so it has no crossings and no waiting. Alone, at scales 1 and 0.1 and with two seeds, a guest carried 27 to 38 M packets a second of Halyard (mean 29.6), and 21 to 31 M of Mainsail (23.9).
That is generous to Mainsail's ratio, since a guest alone waited for its routes for 23% of the time.

## Before the work on slack

| | Halyard, exact | with slack | Mainsail, exact | with slack |
|---|---|---|---|---|
| Packets, M | 704 | 704 | 947 | 947 |
| **The limit,** s | 3.0 | 3.0 | 5.0 | 5.0 |
| **The run,** until the last host ended, s | 9.3, 9.0, 9.0 | 7.4, 8.6, 9.7 | 10.2, 13.6, 11.2 | 9.6, 11.9, 9.8 |
| From half of the hosts to the last, which is also 90% of eight | 0.01 s | 0.01 s | 0.01 s | 0.03 s |
| Times one guest | 2.6, 2.7, 2.6 | 3.2, 2.8, 2.4 | 3.9, 2.9, 3.6 | 4.1, 3.3, 4.0 |
| Before it: loading and the rehearsal, s | 2.6 to 3.3 | 2.4 | 4.4 to 5.2 | 9.0 to 9.4 |
| After it: saving, s | 1.1 | 1.1 | 1.3 to 1.5 | 1.1 to 1.3 |
| Workers had work | 52 to 54% | 52 to 63% | 41 to 51% | 47 to 58% |
| They waited for another host | 30 to 32% | 18 to 32% | 33 to 44% | 22 to 37% |
| They waited for their own host's slowest worker, which is the rest | 15 to 16% | 16 to 19% | 15 to 16% | 14 to 20% |
| Machines' time in the kernel, which has the sending | 20 to 21% | 20 to 21% | 21 to 22% | 21% |
| Of their time, the guests' tunnels took | 5% | 5 to 6% | 4 to 5% | 5 to 6% |
| On disk | 0% | 0% | 0% | 0% |
| The busiest host sent, Gbit/s | 0.7 to 0.8 | 0.9 to 1.0 | 0.5 to 0.7 | 0.8 to 1.2 |
| Share of the waiting that was for one host | 24 to 34% | 25 to 40% | 35 to 44% | 44 to 61% |

Only the run's phase was timed host by host. Hosts move in step, so there is no tail at the end. The tail is in every step, and shows as waiting.

In real time, in exact order, with its applications and one seed, Halyard was `late` at scales 1 and 2. Of real packets 12% and 11% were late, and the slowest 1% by 78 and 329 ms. Workers were about half busy.

## What it says

Halyard with slack carries 0.35 of its limit, which is the product of three losses.

| loss | factor | so |
|---|---|---|
| Workers have work for 58% of the time | 0.58 | Change how they coordinate. Even with slack, a host's workers wait for each other for a sixth of the time, and 3% when it is alone |
| A packet takes 390 ns of workers' time, and 260 on a guest alone | 0.67 | Make crossings fewer and cheaper |
| One core in eight is left to the network | 0.88 | |

On Mainsail the last host had more work: with slack the busiest was 70 to 77% busy, and the least 29 to 36%. No planes moved, since they moved only at slots' starts. On Halyard the host that was waited for changed from second to second.

**The wrong guess** was that slack alone doubles the rate, as the probe did at a bad hour. At a good hour, and tapered, it gave 7% on Halyard and 11% on Mainsail, within the spread of the runs.

## After the cut by traffic, and with a lead

**The question.** What do constant slack, larger frames and the cut by traffic gain between machines, and does a lead keep real packets on time there?
A second question came from the first trials: why does the feed to the front's host stop for seconds?

Three more sets of eight guests ran three commits. The method is as above, and 60c2cf0a ran in exact order, in turns.

### Offline, with 20 ms of slack

The last commit had constant parking, larger frames, the cut by traffic, and slow slots begun early. Alone, a guest carried 26 to 46 M packets a second of Halyard (mean 31.7), and 26 to 54 M of Mainsail (33.9). So beginning slots early also raised Mainsail's rate alone, by about a third.

| | Halyard, 60c2cf0a | with slack | Mainsail, 60c2cf0a | with slack |
|---|---|---|---|---|
| **The limit,** s | 2.8 | 2.8 | 3.5 | 3.5 |
| **The run,** s | 9.9, 9.9, 10.0 | 6.0, 7.0, 7.2 | 8.8, 12.0, 11.9 | 8.9, 4.9, 5.0 |
| From half of the hosts to the last | 0.01 s | 0.02 s | 0.02 s | 0.02 s |
| Times one guest | 2.2, 2.2, 2.2 | 3.7, 3.2, 3.1 | 3.2, 2.3, 2.4 | 3.1, 5.7, 5.6 |
| Before it; after it, s | 2.4 to 2.8; 1.1 to 1.3 | 2.2 to 3.4; 1.5 to 1.9 | 4.3 to 5.3; 1.3 to 1.6 | 5.5 to 5.9; 1.3 to 1.4 |
| Workers had work | 44 to 47% | 64 to 73% | 37 to 52% | 44, 78, 79% |
| They waited for another host | 40 to 44% | 19 to 29% | 32 to 50% | 49, 18, 17% |
| For their own host's slowest worker | 12 to 14% | 7 to 8% | 13 to 16% | 1 to 4% |
| Machines' time in the kernel | 20 to 21% | 16 to 18% | 22% | 13 to 14% |
| On disk | 0% | 0% | 0% | 0% |
| The busiest host sent, Gbit/s | 0.7 to 0.9 | 0.7 to 0.8 | 0.6 to 0.9 | 0.2 to 0.5 |
| Share of the waiting that was for one host | 18 to 26% | 33 to 52% | 30 to 42% | 41 to 72% |

Mainsail is within 1.5 times its limit in two runs of three. In the first, one host waited 3.6 s for the next slot's routes, as below. Halyard takes 2.2 to 2.6 times its limit.

The commit before slow slots began early, c53b8eb5, ran at a noisier hour:

| M packets a second | Halyard | Mainsail |
|---|---|---|
| 60c2cf0a | 70, 69, 57 | 82, 41, 37 |
| 20 ms of slack | 94, 78, 68 | 95, 99, 94 |
| 100 ms, seeds 2 and 3 | 101, 92 | 86, 94 |
| 20 ms and `--no-moves`, seed 2 | | 141 |

One of Mainsail's hosts waited 4.4 s for the next slot's routes, and the other seconds ran at 160 to 180 M. **The wrong guess** was that moves caused it: on one machine it happened without them too. One run at 54f94c0d had 80 M.

### In real time, with a lead

Halyard with its applications, 20 ms of slack and seed 1. Every run was `late`. With no synthetic load, the third set's front's guest had none of 275,000 real packets late.

| commit | scale; lead | start, s | real packets late | the lead |
|---|---|---|---|---|
| c53b8eb5 | 2; 2 s | 26 | 65% | Used up in second 2 |
| | 4; 2 s | 17 | 62% | Stopped, 5 s behind |
| | 2; 2 s, with no slack; with no moves | 21; 23 | 60%; 49% | Used up |
| 54f94c0d | 2; 2 s | 9 | 21% | Used up in second 5 |
| | 3.5; 2 s | 9 | 39% | In second 5. The front's host then waited 0.6 to 1.3 s a second for link state |
| | 1; 4 s | 8 | 32% | In second 5 |
| | 2; 4 s, with no moves | 10 | 16% | In second 8 |
| The last | 1; 4 s | 11 | 22% | In second 7 |

In the last, workers had work for 20% of the time, and machines were 65% idle. The slowest 1% of real packets were 0.9 s late.

## What stands in the way

- **The feed stops.** In the last run the lead that was left fell by exactly a second each second for four seconds, from 3.47 s. So nothing reached the front until its clock had come to where the feed ended. It is not loss: no guest had over two TCP time-outs. The front's host closed its receive window 24 times, and the others never did. The guess, not tested, is that this host cannot go on until a slot is built or freed, since it builds every row and a lead spans several of Halyard's slots.
- **Halyard's crossings.** A packet crosses 0.53 times, and takes 350 to 370 ns of workers' time, against 245 alone.
- **Uneven hosts.** The busiest has work for about 85% of the time and the least for 65%, since a cut follows speeds that are 2 s old.
- **Mainsail's slow slot** still cost one run in three nearly half its time.

## With a core for the front's builder

**The question.** [The feed no longer stops](a-lead-on-hosts.md#why-the-feed-stopped), but at scale 3 the background barely kept pace, at about half of its offline rate. What do the workers' cores do on guests, how much does more slack give, and what does Mainsail's builder wait for?

Eight guests ran b3efaffc, with the method above, one run each and seed 1. Alone, a guest carried 24 to 31 M packets a second of Halyard (mean 28.1).

| | Halyard at 6, offline, 20 ms | 100 ms | At 4, in real time, 20 ms | Mainsail at 0.5, offline, 20 ms |
|---|---|---|---|---|
| Wall time for a second of the run, s | 1.07 to 1.36 | 1.26 to 2.26 | 1.07 to 1.30, and once 2.3 | 0.78 to 0.85 |
| The limit for that, s | 0.52 | 0.52 | 0.40, on seven | Not measured |
| The mean host's workers had work for, s | 0.80 | 0.94 | 0.69 | 0.63 |
| The busiest host's | 0.86 to 1.06 | 1.02 to 1.24 | 0.73 to 1.03 | 0.74 to 0.81 |
| The busiest host waited for others | 5 to 25% | 0 to 15% | 4 to 10% | Almost never |
| M packets a second | 95 | 81 | About 68, after the start | 194 |

On one of Halyard's hosts, of all eight cores' time: hops, their sort and births took about 30%, crossings 11%, the workers' system calls 7%, the tunnel 3% and link state 3%. The cores were halted for 24%.

- **At 20 ms the network is the limit.** Even the busiest host waits. Under load a round trip through the tunnel took up to 18 ms, and a frame's step and patience take 7 more.
- **At 100 ms the busiest host is.** That run lost one host: it had 1.4 cores stolen, and relief took all its satellites, although the cut by speed had already adapted.
- **Under a lead the cut was fixed** by one rehearsal's speeds, so hosts differed by up to two to one. In the second in which the pairs were learnt, one host stood for about 0.8 s, probably choosing hot buckets.
- **Mainsail is a clean pipeline** behind its slowest host, which stayed a quarter over the mean, since no slot started. No host waited for its routes in this run.

Mainsail at 0.3 with no applications, or 95 M packets a second, kept its lead of 2 s for 22 s. It was down to 0.63 s after the slot's start.

## With a lighter front, and cuts under a lead

**The question.** The front now has several slabs and fewer copies, pairs are known from the start, and planes move under a lead. Up to what load is a run on eight guests `valid`, and what fails first?

**The last questions.** What do three seeds give, in turns with 60c2cf0a? Do eight slabs for the front help at a slot's start? And what do a kill, a cut, a pause and a slowed machine cost under load?

Three more sets of eight guests ran. The last was the slowest and noisiest: alone, a guest carried 18 to 31 M packets a second of Halyard (mean 24.9), and 19 to 36 M of Mainsail (27.2).

### In real time

Halyard with its applications, a lead of 3 s and 30 or 50 ms of slack. Each row is one run, and these are all of them. None was `valid`, and none was replayed.

| commit; the front's threads | scale; seconds | real packets late | what failed |
|---|---|---|---|
| b340534a; 2 | 2; 15 | 14% | The front was full |
| | 3; 15 and 4; 15 | 34%; 48% | The lead was used up |
| 8872d36b; 3 | 1.5; 15 | 0.38% | Slots' starts. Slack of 50 ms also displaced 2.2% |
| | 2; 15 and 3; 15 | 0.60%; 2.2% | Slots' starts. At 3 the lead fell to 0.56 s |
| 1a0249cb, which copies a fifth more; 3 | 1.5; 14 and 2; 14 | 0.80%; 15% | Slots' starts; the lead, on a guest that was losing cores |
| The same, with eight slabs for four | 1.5; 14 and 2; 14 | 0.54%; 5.1% | No clear gain, so it was not kept |
| 1a0249cb; seeds 1 to 3 | 1; 60 | 1.2%, 0.19%, 0.19% | Slots' starts. At least 1.1 s of lead was left |

The third thread came from letting the builder share the cores of the two that take the feed in. Its rows differ by other commits and other guests too, so its own gain is not known.

For scale, each of the last guests alone had 0 to 1.2% of real packets late at scale 0.01 (median 0.04%). At 0.6 with no lead it had 0.7 to 99.7% late (median 17%).

Mainsail with its 160 calls and no downloads was tried twice. At 0.4 one guest lost half its cores and the run stopped. At 0.25, or 79 M packets a second, the lead held for 20 s. It was lost at the slot's start, where hosts stood for about 0.5 s one after another, and 14% of real packets were late.

### Faults under load

One run of 45 s at scale 0.75, with a lead of 6 s, met four faults. It was `degraded`, as it should be. Of real packets 0.66% were late, the worst tenths of a second being slots' starts, and 3% were rough. [The client then aborted](bugs/a-client-aborts-as-it-ends.md).

| fault | lead that it cost |
|---|---|
| A host is paused for 1 s | 0.9 s |
| Eight busy programs on a host, for 8 s | Under 0.2 s |
| A host is killed | 0.25 s |
| A host with 3,168 satellites is cut off | 2.9 s |

### Offline

Commit 6c74b369 with 30 ms of slack for 8 s, in turns with 60c2cf0a for 5 s, with seeds 1 to 3. In M packets a second, Halyard had 89, 76 and 101 against 70, 67 and 65. Mainsail had 123, 151 and 147 against 81, 48 and 70.
On the two sets before, Halyard had 100 and 107 with 50 ms. So the ratios are what they were, within the spread of the guests.

### What stands in the way now

- **The front's share grows with the load.** It forwards every packet of the full buckets that pairs pass: about 3 M copies and 10 M hops a second for each unit of Halyard's scale, and three times that in the worst slot. The aim of 3.5 times one guest is near scale 5. At 42 ns a hop that is 2 cores on average and 6 at worst, and 240 MB/s through a tunnel that takes a core for each 50. **An 8-core front cannot do that,** however the rest is tuned. It needs a larger machine, or a front that books a full bucket without forwarding its packets where real load is a small share of it.
- **A slot's start.** Its first 4 ms cost the front two or three times the usual, mostly in one slab. That alone keeps scale 1 from `valid`.
- **Crossings** still cost about 110 ns before the kernel, and Halyard's packets cross 0.53 times.
- **Nothing moves** inside Mainsail's slots of 15 s, or while the first lead is gained.

Eight guests have not met their aims, so sixteen were not tried.

### With the settings off

e81fccc6 and 60c2cf0a took three turns on one 32-core guest, with Halyard. Every offline digest was the same.

| | 60c2cf0a | e81fccc6 |
|---|---|---|
| Scale 1.5 on 16 cores for 12 s: late real packets, of about 340,000 | 295, 2, 0 | 492, 0, 0. The first was `late`, with 0.65 s stolen against 0.18 |
| Scale 3 offline for 6 s, on one host, s | 5.4, 4.3, 4.2 | 4.4, 4.0, 4.0 |
| On eight local hosts, s | 7.3, 7.3, 7.1 | 7.2, 6.4, 6.4 |

## The release, on eight guests

**The question.** The front now has 40% less to do as a slot starts, but more buckets are hot, for accuracy. Is a real-time run on eight guests `valid` now, with three seeds, and does it pass its replay? And what do the offline ratios come to in the released code?
One machine cannot tell, since the front's guest has only eight cores and takes its feed through a tunnel.

Eight guests ran 86b412f9, for 24 core-hours. [The log](logs/figures-of-0.6.0.md#eight-guests) has every run.

| aim | measured |
|---|---|
| Mainsail offline, 5.5 times one guest | 6.7, 7.2 and 7.3. Met |
| Halyard offline, 4.5 times | 3.9, 3.8 and 4.0. Missed |
| Halyard `valid` in real time at 3.5 times one guest's offline rate, or scale 5 | `valid` at scale 1, or 0.68 times, in two runs of three. Missed. These are the first `valid` runs on eight machines |
| Mainsail at scale 1 | At 0.25 it lost its lead. Not tried further |

Mainsail's ratio rose from about 5.4 with no change to slack. These guests were quieter, and each alone was slower at Mainsail, so take the ratio as 4.5 to 7.3.

**What stands in the way.**

- **Halyard in real time: the front.** From scale 1.5 its busiest thread was 54 to 63% busy on average, and all the lateness was its bursts. At scale 3 no run used up its lead, and 0.75% were late, where the earlier build had 2.2%.
- **Mainsail in real time: not known.** The lead fell by 0.2 to 0.8 s a second from about the fourth second of each slot, and came back at the next slot's start. The busiest worker was only about 55% busy then, and no host waited for link state. The earlier build held its lead for 20 s at this load. The guess, not tested, is that the new hot buckets fill the tunnel to the front's host, and that the background waits for it.
