# Cutting again, by what each host gets done

**Problem.** On [eight guests](where-the-time-goes.md) Mainsail's least busy host had half the work of the busiest, and nothing moved. Moves had been built for real time, where each makes real packets late. So they needed a host that was 75% busy, and a gain of a tenth.
They also went by the forecast for the whole run, though [a cut is 10 to 20% off after one slot](regions.md#a-cut-grows-old-in-one-slot).

## The rule

Offline or with a lead a move costs only time. So about every 1.5 s the first host forecasts the load until the next cut, and shares it out by the hosts' speeds. It moves if that saves 4% of the wall time.

| choice | instead of | why |
|---|---|---|
| Also within a long slot | Only at regular slots' starts | Mainsail's slots last longer than many runs, and than a guest's bad spell |
| The first host builds the coming slot for itself | Reading the timeline's | That has only this host's routes, and is ready too late |
| A move is asked for just before its time | As soon as it is found | Every later change, a loss too, must wait for it |
| A share changes only to the edge of what its standard error allows | The median speed, and a larger gain | A small difference that lasts is followed, and one stall is never beyond doubt |
| Shares are rescaled by the median host | Speeds as measured | What slows all hosts alike then moves nothing |
| The list of moves is folded at 20,000 entries | Keeping all | A cut by traffic moves hundreds of runs of satellites, and `status` carries the list |

**Relief stays.** A host that stands still for longer than the lookahead, or is far away, holds the others up whatever its share, so no rule by busy time can replace it. Rehearsals need it too.

## A crowded machine is no slow host

With 32 system tests at once, relief sometimes took every satellite off a healthy host, and a test that then killed it found nothing to take over.
Under a light load any host goes that stands still for 20% of a second and four times as long as the best. Which process waits for a core is chance, and to move its work to another on the same cores gains nothing.

The kernel says how long each thread waited for a core. Among hosts of one machine, the longest such wait now comes off a host's stalls and its busy time, excuses its frames' queues, and widens the doubt about its speed. A host that is stopped waits for no core, so it is still found.

Four runs of five hosts at once, in real time on two busy cores, all fell behind. Three of six took every satellite off some host before, and none of six after.

## What each part gained

Offline on a 32-core EPYC guest that lost 0.2 to 4 cores to its neighbours, so runs of one build differ by up to a quarter. M packets a second, for seeds 1 and 2. Slack is 20 ms.

| eight local hosts | Halyard at 4, for 4.5 s | Mainsail at 0.4, for 3 s |
|---|---|---|
| One host, for comparison | 77, 83 | 73, 94 |
| Exact, one cut | 43, 49 | 52, 52 |
| Exact, cut again | 42, 46 | No move |
| Slack, one cut of planes | 47, 45 | 56, 59 |
| Slack, one cut by traffic | 33, 48 | 65, 61 |
| Slack, by traffic and cut again | 47, 50 | No move |

**Wrong guess:** that Halyard would gain the 25% of the forecast. On one machine a host that waits leaves its cores to the others, so balance matters little there, and the gains are within the noise.

`bench/sharding.py --delay 1 --jitter 0.3` gives each host cores of its own. With four of eight cores, slack, and seed 1:

| | Halyard at 4, for 7.5 s: one cut; cut again | Mainsail at 0.4, for 5 s |
|---|---|---|
| No trouble | 50; 53. Hosts 92 to 96% busy | 75; 64, with no move |
| One host shares each core with a busy loop | 22; 32 | 29; 36 |
| Each host in turn shares half its cores, for 4 s | 38; 41 | 60; **41** |

Those runs showed three faults.

- Halyard's second row should have been 40: a healthy host was relieved together with the slow one. Laggards were dropped only as a prefix of their list, and one that had lost a little to the hypervisor came first. A unit test shows that, and each must now be worth dropping by itself. The row was not timed again.
- In Mainsail's first row one host was full and the others 60 to 71% busy, and nothing moved. Each search began a whole period before its cut, so it had no measured speeds yet.
- In its last row the cuts chased trouble that had passed, for the same reason. Neither is mended, but with slack a free move now waits for a slot's start.

## A move under slack is no free move

A check by a model found that a move changes how often a flow is parked, so a steady 85% load overfilled a queue, and real packets met that under `valid`.
With slack and a lead the sky is therefore cut once, for the whole run, which by the forecast costs up to a sixth of the speed. Only relief moves satellites then, and real packets are rough for 200 ms and eight slacks after any move. A backlog that outlasts that is not marked.

[True times](true-times.md) later removed that limit, and the mark.

## On eight guests

With 20 ms of slack, Mainsail at 0.5 carried 94 to 99 M packets a second, which is 4.2 times one guest. One run with `--no-moves` carried 141, or 6.1 times. Halyard at 6 carried 68 to 94, or 2.8 times.

**Wrong guess:** that moves had cost Mainsail the difference. None had happened. In each slow run one host waited 3 to 4.4 s for link state, a second before the slot at 5 s, and three local hosts waited as long with `--no-moves`.
That slot takes one builder over 2 s, and offline it was begun only 2 to 3 s ahead, which had sufficed for slower runs. Slow slots are now begun early offline too, as in real time. The local wait went from 2 s to none, with the same digest. The guests have not run it.

Halyard's hosts were not within 10%: one stayed 85% busy and another 55%, through three moves. Of those only the last had any measured speeds, and a share then stopped two standard errors short. It now stops one short, which is not yet timed.
**What stands in the way** is the delay: speeds take 1.3 s to measure, and a cut is made 2 s before it holds. The search should survey early, and cut late.

## Where eight local hosts' time goes

Seed 1, with `bench/sharding.py --each-host`, and before frames grew with the slack. Shares are of the forwarding threads' time, and ranges are over the hosts. The limit is the run's packets at the rate of one host with all 32 cores, taken as 80 M a second for Halyard and 100 M for Mainsail.

| | Halyard at 4 for 6 s: exact | with slack | Mainsail at 0.4 for 4.5 s: exact | with slack |
|---|---|---|---|---|
| The limit, s | 5.9 | 5.9 | 5.7 | 5.7 |
| The first and last host's finish, s | 9.47, 9.48 | 9.46, 9.50 | 17.96, 17.96 | 10.34, 10.34 |
| Crossings a packet | 0.67 | 0.52 | 0.48 | 0.12 |
| Computing, % | 73 to 80 | 73 to 79 | 46 to 53 | 62 to 78 |
| Sending and receiving | 9 to 12 | 9 to 11 | 6 to 7 | 5 to 8 |
| Waiting | 9 to 16 | 11 to 17 | 40 to 47 | 16 to 33 |
| Busy time, most over least | 1.08 | 1.07 | 1.13 | 1.25 |
| Cores lost to the hypervisor, over all that scenario's runs | 3 | 3 | 4 | 4 |

Hosts end together, so there is no tail. Halyard's are even and busy, and what stands in the way is their computing: 7.2 s of each core, where the limit allows 5.9 for everything. Mainsail's exact run met the worst of the theft, which stalls all hosts.
