# Queues under traces and live changes

**Problem.** Eight small scenarios gave wrong queues or delays under `valid`. The reference model had passed, because it had copied each rule, had two fixed traces, and lacked FQ-CoDel and changes.

| seen | cause | now |
|---|---|---|
| A 50 ms queue held 5 s | The mean stopped at the last row that changed the rate | It runs to the last row, or the run's end if that is later |
| "1000 packets" held 6; a 200 ms dip emptied a queue of 4,000 | A limiter keeps its queue as a time, capped at 60 s of the present rate | Near the cap, `RateSchedule` asks for the size as it was given |
| `head_drop` drained for minutes | Only tail drop knew the longest wait | A packet is dropped at its turn after 60 s |
| `links.csv` showed a twentieth of the backlog | Waiting bytes were counted at the trace's mean | They follow the rates to come, once an epoch |
| 50 ms up and 70 ms down | The downlink made up propagation, but not the route's queues | One formula serves both ways |
| A friend's packets delayed the server's by 40 ms | The made-up delay went through the link's order | It is ordered for each sender |

A wider `Limiter` would have been the plain cure for the cap, but a link's state fills its cache line. An arrival under `head_drop` now displaces at most its own size: with the cap
gone, a queue given as a time still shrank in a fade.

A route that is slower than its trace cannot be made faster. `check` could compare the two, but knows neither who will talk to whom nor the queues between them. So each packet records its excess, and the result warns.

## A fade that is ended live

A fade to 1 Mbit/s booked a queue up to 37 s. When its end became known at 8 s, those 29 s were read as bytes at 50 Mbit/s, and everything was dropped until they had passed.

| considered, not built | why not |
|---|---|
| Count the old bytes rightly, and let new packets wait behind them | They wait 29 s on an idle link, and overflow anyway |
| Time the old packets again | They are in wheels, rings and other hosts' frames |
| Hold an endpoint's tail-drop packets until their turns, as `head_drop` does | A queued packet would then wait for other hosts' progress, in every run |
| Rescale by the rate that the last packet found | Wrong if the old rates varied, and elevation would trigger it at every change |
| Rescale at each bucket's next packet | It needs old calendars and epochs for a minute |

**Chosen.** At a change's first instant, each bucket with a queue sums its capacity by the old calendar, and ends when the new one has sent as much, if that is sooner. New packets then have the times
that a foreseen event would give them. The old ones keep theirs, and can be overtaken. A run with no changes pays one comparison an epoch.

Not foreseen: a link is booked as a packet reaches its satellite, so a fade of the satellite's own bucket is also in the end time of every link that it feeds. Those move up with it.

## Checking it

The reference model has FQ-CoDel from the RFCs' pseudocode, and builds a separate scenario for what is known after each change, so it shares nothing with `OldSkies`. Traces and changes are drawn at random.

One seed of 40 differed, and the engine was wrong. Each change dropped the events that were over, so a packet that had waited through a `down` was no longer lost to it. A `down` is now kept for three minutes more.

Two of the next 60 differed, and the reference was wrong: it lost a waiting packet to a change that came after the packet had joined. All of 200 seeds now agree. Leaving the retiming out of the reference,
for satellites' links, for endpoints or for synthetic terminals, fails 10, 7 and 4 of ten seeds.

## The mean depends on `duration`

A later check, by a model, reported that a trace which ends on a high rate gets a longer queue in a longer run. That is the first fix above: the last row holds to the run's end, and so counts in the mean. To leave it out would bring that bug back. The manual now says over what time the mean is taken. A queue in bytes or packets does not depend on it.

A second reader did not accept this, and format 10 has [a third rule](bugs/traced-queue-depends-on-duration.md).
