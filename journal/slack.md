# Slack

**Problem.** Hosts wait for each other by the shortest link that is cut, which is a few milliseconds. A crude probe that parked every crossing for 20 ms had doubled what eight machines carry offline. It handed no queues on, moved no planes, and drew a parked packet's size again.

## The design

| choice | why | what lost |
|---|---|---|
| The sender parks, by one function of the packet's window | That function never falls, so it turns each old watermark into a new one, and all the old arguments hold | Parking at the receiver, which was only thought through. It cannot tell a watermark's handoffs from its packets |
| It tapers to nothing at slots' ends, by 3 µs a window | No packet is parked into other routes or another cut, so handoffs, uplinks and moves needed no change | No taper: below |
| A packet carries its parked time, in whole microseconds | Its birth decides its size, its split and its losses | Shifting the birth, as the probe did. That keeps crossings at 16 bytes, where they now take 32 in a host and about 2 more in a frame. The cost is not measured |
| Planes move only as a planned slot starts | A slot with no warning has no taper. So live changes and controllers are refused, and a host's loss stops the run | |
| Cuts go in the log of changes, and so into the result's scenario | A replay or a rerun needs nothing else | |
| A batch stays packed until 6 ms before its first packet | Taken from the probe, and not measured by itself | |

## With and without the taper

Eight local hosts of one worker, a fixed cut, 20 ms of slack, and every frame delayed by 1 ms. The switches are in the commit "Try slack without its taper". Cells are for seeds 1, 2 and 3.
The **busiest** queues have a mean backlog of over 5 ms in a slot of the exact run: 7 or 8 on Halyard, and 5 or 6 on Mainsail. Their error is the mean absolute difference from that run, sampled every 5 ms, by the time since a slot's start.

| Halyard at 0.25, 6 s | error in ms: 0 to 50 ms | 50 to 100 | 100 to 200 | loss less the exact, points | M packets/s |
|---|---|---|---|---|---|
| Exact; errors are of the next seed | 1.65, 1.44, 1.82 | 2.58, 1.89, 2.59 | 2.52, 2.17, 2.28 | | 1.8, 3.7, 3.2 |
| **Tapered** | 0.57, 0.72, 0.63 | 0.61, 0.69, 0.66 | 0.65, 0.63, 0.72 | 0.0011, 0.0006, 0.0003 | 4.2, 2.9, 3.5 |
| No taper | 1.59, 1.47, 1.62 | 0.95, 1.44, 1.13 | 1.01, 1.71, 1.44 | 0.0034, 0.0045, 0.0007 | 3.0, 3.2, 3.0 |

| Mainsail at 0.02, 7 s; errors from 5 s | 0 to 50 ms | 50 to 100 | 100 to 200 | loss | M packets/s |
|---|---|---|---|---|---|
| Exact; errors are of the next seed | 4.38, 4.29, 1.31 | 3.51, 2.81, 1.47 | 4.02, 2.74, 0.98 | | 2.6, 2.5, 3.5 |
| **Tapered** | 0.30, 0.32, 0.28 | 0.46, 0.23, 0.36 | 0.34, 0.33, 0.37 | -0.0009, -0.0003, -0.0005 | 3.0, 3.0, 3.9 |
| No taper | 0.77, 0.92, 0.87 | 0.47, 0.36, 0.49 | 0.51, 0.59, 0.63 | 0.0004, 0.0004, -0.0002 | 3.3, 4.3, 4.3 |

**The speeds show little.** The hosts had eight of 32 cores, on a machine with a load average of 80 to 100 from other work. Nothing has been timed on a quiet machine, or between machines.

The taper was chosen because its error just after a slot's start is under half, and because it keeps the engine simple. No taper was nearer to the aim than the probe had suggested, and was the faster on Mainsail with every seed. That deserves a quiet timing.

## Where the taper is wrong

Parked time must be given back, so before a slot's end each crossing speeds traffic up by 2.4%. The benchmarks hide that, since few of their links are just under full. An independent check on rings of equal links, with four hosts, found it:

| case | exact | with slack |
|---|---|---|
| Slots of 2 s, 20 ms of slack, 98% load: mean delay | 72.6 ms | 87.1 |
| The same with a queue of 5 ms: loss | 0.01% | 1.99% |
| Slots of 15 s, no overload: mean delay and loss | 72.5 ms, 0% | 73.6 ms, 0% at 20 ms; 85.6 ms, 1.09% at 100 |
| Traffic stops at 1 s, and its receivers lose everything from 1.1 s: loss | 0% | 14% |

The last is parking itself. The others are not fixed. Limiting slack to a 330th of a slot would bound them, and leave Halyard 4.5 ms. With no taper there should be no such squeeze.

## Taking the taper out

The sections above describe the first design. Parking is now the whole slack, always, so no rate changes.

| case | rule | what lost |
|---|---|---|
| A packet is parked into another slot | Its sender routes it afresh there, and does not park it again | Leaving that to the receiver. It would park the packet a second time, and cannot trust an antenna's number from the old slot |
| That slot is not settled yet | The packet waits with its sender, who looks the slack further ahead | |
| A handover with `in_flight = "drop"` | A parked packet is not in flight. As many are then on links at any instant as in the exact model | Dropping it, as the first trial without a taper did. That adds the slack to each crossing's time at risk |
| Terminals' queues that are handed on, and planes that move | As in exact order, so hosts meet once a slot. A move now starts its own slot, and a takeover logs its cut | |
| What a packet carries | How often it was parked | Its parked time, which took 15 bits or more |

Live changes and the loss of a host were refused only because a slot had to be foreseen, and now work.

**Not done: judging events by the unparked time.** A loss at a link would be easy to judge so, but for steady traffic it already drops the right number, only of packets born a little earlier. The losses that parking adds come from routes: an outage takes its terminal's column out of the table, and drops all that is on the way, parked or not. Mending that means forwarding by two slots' routes at once. It costs at most the slack's worth of a flow for each crossing and outage.

## Two wrong guesses

An independent check by a model, on still rings, found both within the hour.

| guess | what happened | now |
|---|---|---|
| A controller needs no more than a settled slot | It sees its own change a period late. With periods of 100 ms, 0.65% of loss became 1.01%, and with bursts and 50 ms of slack 10% became 21% | Refused again |
| Constant parking keeps every rate | Only while a path keeps its number of crossings. A move that took two off a path sent 40 ms of its traffic twice over: a link at 85% dropped 88 packets, and real ones waited 20 ms for 2 | A move for balance waits for a slot's start, where paths change anyway. A still sky has none |

The second is bounded and not cured, since parked packets must come out some time. New routes do the same, and that is the error just after a slot's start. The taper spread the same packets over most of a second.
Letting them pass without using buckets would turn every burst into a gap, which is as wrong, and was not built. Mainsail now keeps one cut for a slot of 15 s, however its hosts' speeds change.

## Its errors as it stands

Eight local hosts, a cut by traffic, and the measure of the first tables, with the same probe of backlogs. Halyard at 0.25 ran for 9 s, and had 18 or 19 busiest queues over five slots. Mainsail at 0.02 ran for 8 s, and had 6. Cells are for seeds 1 and 2.

| | error in ms: 0 to 50 ms | 50 to 100 | 100 to 200 | loss less the exact, points |
|---|---|---|---|---|
| Halyard: the next seed | 0.84, 0.70 | 1.45, 1.26 | 1.68, 1.78 | 0.038, -0.091 |
| 20 ms, one cut | 1.58, 1.43 | 1.37, 1.58 | 0.99, 1.78 | 0.007, 0.008 |
| 20 ms, 3 moves | 1.83, 1.48 | 3.21, 1.32 | 3.11, 1.52 | 0.009, 0.008 |
| 10 ms, one cut | 0.87, 0.80 | 0.79, 1.17 | 0.54, 0.97 | 0.003, 0.005 |
| 10 ms, 4 or 5 moves | 0.62, 1.30 | 0.99, 2.15 | 0.92, 2.20 | 0.004, 0.008 |
| Mainsail: the next seed | 4.31, 3.49 | 3.42, 2.68 | 3.82, 3.36 | -0.031, 0.035 |
| 20 ms, one cut | 0.41, 0.51 | 0.10, 0.23 | 0.07, 0.25 | 0.0001, 0.0000 |
| 20 ms, 1 move | 0.10, 0.17 | 0.10, 0.26 | 0.07, 0.28 | 0.0001, -0.0003 |

Loss meets its aim of 0.01 points. **Halyard's queues miss theirs** at 20 ms: just after a slot's start they are twice as far off as with another seed. The earlier table, of fewer queues, had them level. With 10 ms and one cut they are about level.

Halyard's pairs at scale 1, with a lead and 20 ms, were at worst 0.13 and 0.25 ms off in mean wait, and 0.85 and 0.42 points in loss. A lead alone gave 0.09 and 0.05 ms, and 0.55 and 0.30 points. Allowing moves changed no figure, so those runs probably had none.

An outage can catch packets that had passed, and when new routes or a move change how often a flow is parked, the links beyond get a burst or a gap. Flows that are shifted against each other can change a nearly full link's wait too, with no packet displaced.
The mean delay was 0.1 ms off on Halyard with 50 ms, and 12 ms off on an overloaded ring with 20 ms. So on several hosts it is given only as `rough_delay_ns`.

The front is given each synthetic packet at its true time, so real packets meet those bursts and gaps only at cold buckets, where a backlog makes them rough. That takes 16 slacks from the lead, or a third of it if that is less. A run is `late` if the front needs a packet that was parked for longer.
From four machines on, a front that no endpoint has placed gets no satellites.
