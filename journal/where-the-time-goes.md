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
A second question came from the first trials: why does the feed to the front's host stop for up to a second?
