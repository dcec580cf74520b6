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
| A share changes only to the edge of what two standard errors allow | The median speed, and a larger gain | A small difference that lasts is followed, and one stall is never beyond doubt |
| Shares are rescaled by the median host | Speeds as measured | What slows all hosts alike then moves nothing |
| The list of moves is folded at 20,000 entries | Keeping all | A cut by traffic moves hundreds of runs of satellites, and `status` carries the list |

**Relief stays.** A host that stands still for longer than the lookahead, or is far away, holds the others up whatever its share, so no rule by busy time can replace it. Rehearsals need it too.

## A crowded machine is no slow host

With 32 system tests at once, relief sometimes took every satellite off a healthy host, and a test that then killed it found nothing to take over.
Under a light load any host goes that stands still for 20% of a second and four times as long as the best. Which process waits for a core is chance, and to move its work to another on the same cores gains nothing.

The kernel says how long each thread waited for a core. Among hosts of one machine, the longest such wait now comes off a host's stalls and its busy time, excuses its frames' queues, and widens the doubt about its speed. A host that is stopped waits for no core, so it is still found.
