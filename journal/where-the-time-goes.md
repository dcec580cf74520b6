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
