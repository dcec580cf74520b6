# Changing a group whose queues are long

**Problem.** Lifting a group's live fade [took 48 s](bugs/times-fixed-at-joining.md#a-groups-live-fade-puts-off-the-change-that-lifts-it), because a change [waited](changes-as-events.md) for every packet that had been timed.
Terminals' queues also had three rules. An endpoint's times a packet as it joins, and again at a change. A cell times nothing ahead. A synthetic terminal's timed it once. The hope was that one rule would be less code, and cure the wait.

| option | |
|---|---|
| Time nothing ahead, as cells do | Tried only by putting the terminals into a cell with no limit: 4.8 s against 0.7 below. Its times round differently, so digests would change, and every scenario would get a cell's short lookahead |
| Stretch each packet's time by the new rates, wherever the packet is | It needs no list and nothing between hosts. But a planned event rounds each packet's time by itself, so the two would differ by nanoseconds, and a packet that was timed into a cut has already been counted as lost. Not built |
| **Time a packet as it joins, and hold it only if it would leave over 400 ms after its epoch** | Built, as `LongQueue`. It is the endpoints' rule with a longer reach. Short queues stay in the vector code, and no digest changes |

So a change to a group holds within 400 ms of being known. That is more than the `starlink` preset's longest outage and its downlink's queue together, so those are not held.

**The rules did not become one, and the code grew,** by about 700 lines. `QueueHorizon` stays for routers, and for a satellite's `down`, which still waits for terminals' whole queues.
As at an endpoint, a packet that was refused because it would have waited over 60 s stays refused. A planned lift would have let it in, so after so deep a fade the two answers differed, [until format 10](bugs/live-lift-after-a-minutes-queue.md).

## What it costs

Offline with one worker, in seconds of the processor. Old and new ran in turns, on a busy machine, and gave the same digests. They also differ by other work of the same release, and Mainsail's runs vary too much to show 5%.

| | before | after |
|---|---|---|
| Halyard, 1 s | 4.25, 4.08, 3.74 | 4.09, 3.91, 3.55 |
| Mainsail at scale 0.1, 1 s | 8.0, 10.4, 7.7, 9.8 | 9.7, 8.6, 9.5, 9.9 |
| 300 `starlink` uplinks, each offered 20 Mbit/s for 6 s: 3.7 million packets | 0.69, 0.70, 0.57 | 1.90, 2.02, 2.13 |

So lasting overload of long queues costs 0.3 µs more for each packet. One that is held also takes about twice the memory, which [`check` counts](cost-of-a-preview.md#packets-that-are-held).

## Between hosts

A terminal's next host must time the packets that are ahead of its own, to the tick. It gets a copy of their sizes and routes with the queue's other state, and both hosts time their copies alike.
The packets stay where they were booked, so none has to be counted as sent or received.

Births are drawn ahead of the workers, so either may be the first to bring a queue into an epoch, and it may skip some. Its times therefore follow only from its first packet and the newest events.

## What failed

The test compares random worlds that have changes with the plain model's answer for the same events planned. Nine of the first 20 seeds differed.

- A packet that was sure to be cut was let go at once. But its room in the queue is told by the time that it would have taken, which a later change alters. Such packets now stay until the cut.
- In one more, the time from which the link earned tokens after a cut was worked out again from the first packet's turn, which had moved on.

At first every change to a group timed its queues again. That also applied earlier changes that had not waited, such as a lost host's, and so altered answers that were right. Now only a change that may not have waited does.

The new rule was first given to scenario format 6, and to live changes from format 4, on the guess that timing a queue again alters nothing once a change has waited for it. Both changed what had been released.
A fade and its lifting in `[[changes]]` delivered 99.95% where 0.4.1 delivered 57%. And a stored result with a lost host and a later change to a group differed from its replay, since that change applied the loss to packets which had been timed before it.
So the rule came with format 7, and earlier formats time nothing again.
