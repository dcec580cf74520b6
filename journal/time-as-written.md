# Time is as written, or is refused

**The problem.** A check run by a model sent a packet each millisecond through outages of 20, 40, 120 and 190 ms. They lasted 100, 100, 200 and 100 ms, under `valid`,
and the result's scenario kept the times as written. `at` and `until` were each rounded up to an epoch, and nothing compared the outcome with what was asked.
Slots were rounded as silently: the steering example's 375 ms lasted 400.

## Options

| option | the four outages | cost |
|---|---|---|
| Warn | 100, 100, 200, 100 ms | Still the wrong answer |
| Always choose an epoch that fits | Right, at an epoch of 10 ms | Ten times the epochs to build. No help to a live event, or where the epoch is set |
| Let every event begin and end at any instant | Right | Every reader of an epoch would need times within it: routes, limiters, the plain hop. Not built |
| **End an endpoint's outage within an epoch, and choose an epoch for the rest** | 20, 40, 120, 190 ms at an epoch of 100 ms | One look-up for a real packet, and only if the scenario has such an outage or an event's loss |

## The choice

An event still starts with an epoch. Queues are cut, cells sift their members and changes are agreed only at an epoch's start, and all of that stays as it was.
What is new is the **tail**: the part of an outage that is left after its whole epochs. In the tail's epoch a `down` endpoint has its satellite and routes, and its link takes nothing until the tail ends.
To notices and `skein path` that looks like a handover's outage. Loss needed no more than keying `BucketChanges` by time in place of epoch.

Everything else is settled once, as the scenario is read (`model/scenario/held_times.cc`), and written into the resolved scenario. So hosts, replays and reports read times that need no rule.

The epoch is the longest divisor of 100 ms that fits. Any whole number would give 98 ms for a slot of 375 ms, which puts every other time off its mark; the divisors give 25 ms, which is exact.

These lengths turned out to be rounded too, and now count:

| written | held |
|---|---|
| A rate at 1,000 ms, replaced for good at 1,020 ms | The first lasted 100 ms |
| Two outages of 20 ms within one epoch | They became one |
| An event with no end, 50 ms before the run's end | It never happened |
| A change with `at` and `until` that queues put off | It lost what it was put off by, down to one epoch |

A run's duration, applications' and traffic's starts, traces' steps, handovers' outages and notices' leads were read for the same fault, and are not rounded.

## The other direction

The first version was measured only from the endpoint outwards. A slot in which an endpoint was `down` had no route to it, so packets were dropped wherever they were, and the path was empty when it returned.
A check run by a model sent a packet each millisecond to such an endpoint, over a path of 28 ms:

| written | epoch | lost before | lost now |
|---|---|---|---|
| 20 ms | 20 ms | 48 | 20 |
| 100 ms | 100 ms | 128 | 100 |
| 120 ms | 100 ms | 128 | 120 |
| 120 ms | 20 ms | 148 | 120 |

Terminals, cells' members and servers were alike. Treating the whole outage as a tail would mend it, but `links.csv`, notices and cells would then see a satellite where there is none.
So from format 6 only the routes stay: they lead to the satellite that the endpoint would have (`Slot::routed_to`), or to a server's gateways, and the packet is lost there.
Synthetic terminals are left as they were, and so is their digest. Earlier formats keep their routes, so that stored results replay, and warn.

## Wrong guesses

- **Rounding the length to the nearest epoch is enough.** From 1,090 ms until 11,010 ms then ends at 11,000, and an event that follows from 11,010 starts at 11,100: a gap opens between two that touched. So both ends go up where that is within 5%, and the nearest length is the fall-back.
- **A down endpoint's routes can follow its choice in every slot.** With no satellite to keep, it chooses afresh, so a slot that only a change's news started moved them. `ChangeAsEvent` found live and planned runs apart.
- **The tail can be the slot's `outage_end`.** With `during_outage = "hold"` that would hold packets which a `down` must lose.
- **A crash of the engine's tests came from this work, or else from the tests' watch on sleeps.** It was neither. A thread's pointer to its `EpochWaits` outlived that object, and the next test's stack was written through it.

## What is left

- Under `in_flight = "drop"` a `down` also loses what was on its way as it began, as any change of link does.
- `links.csv` samples each epoch's start, and has a satellite in a tail's epoch.
- A live change is judged alone, not against others on its subject. Its reply says when it holds.
- Runs of one sweep may get different epochs. The sweep then says so. Set `time.epoch` to give them one.

## Tests

`held_times_test.cc` has the rules, and `tests/system/test_time_as_written.py` what packets see, on one host and three, live and in a replay.
The reference model takes outages from the events' own times, and `Oracle.ShortOutagesAndDefaultQueuesEndAsInThePlainModel` draws them with cells, servers and changes.
The digests of Halyard and Mainsail, for 4 s at a scale of 0.002, are those of 0.4.0.

Tests that leaned on rounding now state the times that held before, so they run the same sky. The engine's older random scenarios are read as format 5, and run by the present rules.
