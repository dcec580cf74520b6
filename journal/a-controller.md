# A controller in the loop

## The problem

Many studies change routes by measured load. Everything else in the sky follows from the scenario, so each host works it out
alone, two seconds ahead. A controller breaks that twice: its input exists only once packets have moved, and its output only on
one host. A run must still have one answer on any hosts, and replay.

All figures are from four cores of a machine that was busy with builds.

## Measuring links

Plain hops counted nothing for a link, and `LinkState`'s 64 bytes are full.

| option | verdict |
|---|---|
| Send measured routers the careful way, as `record.buckets` does | Not built: it would be every hop |
| Infer bytes from `busy_until` | Not built: that time also jumps over idle spans |
| Count inside the vector step | Not built: another template parameter, and another scatter |
| A pass over each block of 64 hops, which still has its links' addresses | Chosen. Unused, it is one branch a block |

Halyard offline, with one worker, for 400 M hops, three runs in turns:

| | seconds |
|---|---|
| Before this work | 6.4, 7.0, 6.4 |
| After it, measuring nothing | 5.8, 6.8, 6.7 |
| `record.loads` | 8.3, 8.7, 9.0 |

So measuring costs about 5.5 ns a hop, for a second cache line. That is why the globe colours links only in a run that measures
them anyway: opening a page must not slow a run by a third.

A packet counts in the period in which its link books it, not when it leaves. That instant is the same on any worker, and no
count has to move with a satellite: each owner hands in what it booked, and the pieces add up. Half of the oracle's random
scenarios now compare every bucket's counts with the reference model's. They do not compare `queue_ns`.

## When an answer holds

| option | verdict |
|---|---|
| As soon as the hosts agree, like a live event | Offline, the result would depend on the controller's speed |
| At a fixed lag after its view | Chosen. Offline the packets wait there, at a second gate in the timeline |

With the fixed lag, a real-time run in which no answer is late has the routes that the same packets would have offline.
Lateness follows from the proposals alone, so no host can apply an answer that another drops. A late answer is dropped and not
put off. Rows are differences, so the next view lists it.

The lag is at least 100 ms, since the workers settle 50 ms ahead. A shorter one would close the gate before they had finished the
period that the controller is waiting for.

## Who runs it

It runs on a host and not in the client, since a run outlives its client. Every host gets every host's loads, so the next one can
start the controller anew with no handover. Its state is lost, but the answers so far stand. A pipe that only the host holds kills
the controller's processes if the host dies.

Lines of JSON on standard input and output need no library and no port. Rows are objects and not columns, which is larger, but a
controller is then one list comprehension.

## Storing the answers

As `[[changes]]` text, an hour of 48,000 weights a second would be about 8 GB, where a scenario may have 256 MB. So an answer is
packed in columns, and is a record of each host's part. The result has them in `answers.bin`. A replay sends them ahead of the
packets, in the same file, and reads them 3 s before they hold, so its memory does not grow.

## A new weight for every link, each second

`bench/controller_load.py` has 12,000 satellites, 100,000 terminals, 2 Gbit/s and a ping. Its controller is in Python, and takes 0.3 s a view.

| real time, on four shared cores | late answers | late epochs | verdict | an answer | an hour |
|---|---|---|---|---|---|
| 15 s, whole weights | 0 of 14 | 0 | `usable` | 95 kB | 0.34 GB |
| 30 s on two hosts, three decimals | 0 of 29 | 0 | `late`, with 1.5% of releases | 178 kB | 0.64 GB |
| 20 min, whole weights | 197 of 1,199 | 0 | `late` | 95 kB | 0.34 GB |

All three replayed packet for packet. In the long run 3 of the first 724 answers were late. The machine's load average then
passed 100, and the other 194 came in the next 400 s; none of the last 73 was late. So four cores leave little to spare. The host's
memory went from 477 to 501 MB. A whole hour, and a quiet machine, have not been tried.

## What went wrong

- `run --packets` is a replay inside, so it looked for recorded answers, found none, and ran without the controller.
- A test expected every packet to take one of a ring's two ways. One that is under way when an answer holds turns round, and takes 18 hops.
- An answer's rows were checked one by one, and a file's together too. So shares that were all 0, or a null `next` beside `drop`, sent packets by the shortest path under `valid`. Both now pass `check_together`. `"up": null` made a link, though null undoes every other row, and is refused.
- One spare line put every later answer off by a period, under `valid`. Refusing output that is there before a view would depend on the scheduler, and making answers repeat `time_ns` would burden every controller. So lines are counted against views as the program ends.
- The Python class could not close a link, since JSON has no infinity. It writes `"inf"`.
- Links ordered past the limits stayed down under `valid`. Such an answer is now bad. The model counts only the ordered links that are up, but that changes with sight long after an answer, so the check counts every pair that stands ordered. Both count with `OrderRoom`. The earlier orders come from the agreed log, since a controller's own answers include late ones and lack those of a lost host's.
- The first host waited for the first answer as it built its shard, where it heard of no stop and no loss for 10 s. It now waits where it waits for the wall clock. A first host that is killed in either wait gives the exit status 1, since no run has started. Both now leave an `incomplete` result, where this one left a run that was `not saved`.

## Under faults

Models ran these on one machine, with a controller whose answer shows in each packet's fate. No host applied a wrong answer.

| trial | outcome |
|---|---|
| Its host or another killed, or paused for 1.7 s or 6 s; two hosts killed; live events; a stop; the program killed. Each in real time and offline, and a slow answer in real time | All 21 ended with a result. Each replay had the same fate, node, time and hops for every real packet, but for one run, whose paused host logged `host_lost` |
| Random weights, shares, links and satellites drawn from each view, or the balancer, with failures, `convergence` and `isl.setup` | Nine scenarios each had one digest, the same packets and one `loads.csv` on 1, 3 and 5 hosts. Six more, in real time with live failures, replayed |
