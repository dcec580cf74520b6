# The verdict `usable`, and blame

## The problem

In exact order an engine that trails the clock changes no answer, yet 0.1% of background hops a millisecond late made a run `late`. One sweep lost 7 of its 24 runs so.
And a `late` run gave its size and seconds, but not its cause, which between machines is usually one bad host.

## The proof is gone

A loose run with a hop out of order used to replay itself to earn `valid`. It could not pass on Halyard, where moving send times by under 1 µs gives 0.16% of real packets another fate.
Such a run is now `late`. The code that reads a stored proof stays, since a result is merged anew at each fetch; parts went to format 3 so that format 2 keeps its rules.

| how `last` passes over a replay | |
|---|---|
| Read `replay_of` in its summary | As before. On a cluster, a run whose client has died has no summary until a host concludes it, so the replay was taken for the last run |
| Merge its parts to find out | Needs every host, and copies the parts just to resolve a name |
| **A suffix on its id** | Needs nothing but the listing |

## `usable`

It is the run whose only fault is the share of late releases. So it is one step after all the other rules, and a new rule can never be forgotten in it.

A late notice is judged by `sent_ns` - `due_ns`. A live change can come later than `notices.lead`, which would have made its warning late through no fault of ours. Such a warning is now due when the change is known.

**The test of pauses.** With real signals, a 4 ms pause is `usable` only if the machine adds no stall of its own: on a loaded one it was in one run of two. So the test steps the engines' clocks, and gives the paused host a clock of its own.
With 8 ms of access delay, 4 ms in every 100 is `usable` with no real packet late, and 40 ms is `late`. Both give the offline answer.

The 40 ms case hung at first, and the rig was the suspect. It was a deadlock in the engine: a payload that is sent home waited for the next frame, which waited for progress, which at another host waited for a payload.

**Applications react alike,** as far as a few seeds show. `bench/usable_harm.py` ran on a 32-core Zen 3 at df71f88: TCP for 18 s on half of it, and the call for 35 s on the other half.
A host with no endpoint was paused for 4 ms in every 100, which made 0.16 to 0.20% of releases late. The call's third seed is left out: its paused run was `late`, with 2.7%, though its figures were as close.

| figure | seeds | `valid` | `usable` less `valid` | standard error |
|---|---|---|---|---|
| TCP, Mbit/s | 5 | 9.66 | +0.01 | 0.14 |
| Call: longest still at a handover, ms | 2 | 150.9 | -1.1 | 0.4 |
| Worst delay there, ms | 2 | 181.5 | +0.15 | 0.35 |
| Packets lost there | 2 | 0 | +0.25 | 0.25 |
| kbit/s there | 2 | 2,259 | -2 | 26 |
| Median delay, ms | 2 | 63.4 | -0.15 | 0.15 |

No call froze.

## Blame

| rule | |
|---|---|
| Name the host that is waited for most | It may only be passing on a wait for a third |
| Pass each wait on, in proportion to the peer's own waits | Two hosts on a slow link wait for each other all the time. Followed round that loop, all of it ends on whichever has 1% of waits of its own |
| **Name the host with the most waits of its own** | Whenever a host waits, some host is behind for its own reasons, or a watermark is on its way. What the hosts' own waits cannot add up to is the network's |

These were compared by reasoning and on made-up waits, not on a cluster. Only sums are needed, so `status` and the result use the same code. Each second's waits are first shrunk to the time that the host was over 1 ms behind;
otherwise a host that is always 0.6 ms behind, and harms nobody, outweighs the stall that made the run late. Stolen time is named only if it could explain a quarter of the host's waits.
The thresholds, that quarter and 85% for a full thread, are guesses.

## A live change hid late warnings

After any change the publisher dropped its pending warnings, waited for the epochs to be built again, and dated each warning from when it read it anew. With 22 unrelated events on `starlink-gen1`,
two of nine warnings left 32 and 37 ms late under `valid`. Keeping only their due times would have made such runs `late`. They now stay on the agenda, and are cancelled if the change has overtaken them:
with 40 events, none was over 0.5 ms late. A warning that the change itself causes is still dated from its reading.
