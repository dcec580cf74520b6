# `valid` is measured: the exact check

**The problem.** With a sample, a lead or slack, `valid` meant that no known symptom had shown. Four rounds added estimates, thresholds and withheld figures. An hour's search then found 24 wrong answers under `valid`, the worst a loss of 61% for 0.

**The rule.** Such a run ends with the exact model, on its own recorded packets and changes. That gives every synthetic figure, and decides the verdict.

## Where the check is kept

A result is a revision, which lists parts and never changes. The run must be safe before its check begins, and a check may come days later.

| option | why not, or why |
|---|---|
| Hold the first revision back until the check is done | A client that dies leaves no result, and a later check needs a second way anyway |
| Keep the replay as a second run, and join the two on `fetch` | `runs`, `rm`, `last`, repair and backups would each need to know of the pair. A failed check could not use its id again |
| The client compares, and uploads the tables | `loads.csv` can be gigabytes, and the verdict would be made in two places |
| **A host copies the replay's parts into the run, and adds a revision** | Chosen. Copies, repair and removal work as for any object. The merge reads both sets of parts, so the verdict is made where it always was, and any host gets the same bytes |

The first revision is `unchecked`, so whatever fails, nothing is left that says `valid`. Plain `fetch` prefers the checked one, and falls back if its copies are damaged. The price is that real packets are stored twice.

## Smaller choices

- **Chance.** `replay --exact` allowed three standard errors of two binomials. That grows with losses that both runs share, so an outage hid an error of 2 points. McNemar's test counts only packets whose fates differ, and is the same where losses are independent.
- **Ctrl-C.** The first plan skipped the check after one. But that is how long runs, and Python's `stop()`, usually end. So the first stops the run, and another cuts the check short.
- **`late` outranks `inexact`,** since a lead that is used up causes both. A tolerance excuses neither `inexact` nor `unchecked`.
- **A `degraded` run is not checked.** The exact model has every host, so its totals would hide the loss.
- **Advice** is one step towards the exact model that `run` always accepts: a sample four times as large, no slack, or `hot = 0 %`. The old advice to list pairs was often already taken.

## Episodes

A mean hides a bad second, so each second is judged too. The question was by what limits. These are the worst seconds of Halyard's own packets over 12 s, among about 500 of all pairs:

| against the exact model | worst second's mean delay | seconds over 0.5, 1 and 2 ms |
|---|---|---|
| The exact model, with every packet 0.1 ms later | 0.6 ms off | 1, 0, 0 |
| The same, 1.3 ms later | 1.0 ms | 4, 1, 0 |
| A sample of 0.05, two seeds | 3.7 and 3.2 ms, of 75 | 5, 4, 2 and 5, 4, 4 |

So the limits of a whole run would call the exact model inexact, and four times those do not. The sample's worst seconds are all in one download's standing queue, which adds up half a point of loss from further back. **Wrong guess:** that a flat 2 ms would do. It fails Halyard for a wander of a twentieth, so the limit is 2 ms and a tenth of the mean wait, or 4 points, and beyond chance.

Over 12 s that download's mean was 0.62 and 0.53 ms off, so both of those runs were `inexact` even so. Earlier runs of 20 s were at most 0.36 ms off.

## What a tester found in the first version

Loss was judged only pair by pair, so 100 light pairs hid 4%. Probes whose TTL ran out were lost on both sides. And after a stop, the packets that only the exact model still held were left out, which are the most wrong. Each has its page in `bugs/`.

## Random scenarios

Of 380 runs with a sample, a lead, or a lead and slack, 377 were `valid`, and no figure of theirs was wrong. The other three were 0.5 to 0.7 ms off, which is over the limit but within the exact model's own spread.

## Which errors belong to the method

Three were plain mistakes of a lead, and are mended: copies that ended too soon, links that turned cold while terminals still fed them, and queues too short to report. These remain, and make a run `inexact`:

- Lumps at a busy bucket before a hot one bunch the packets that pass it.
- A cold link does not shake packets' spacing, and a burst there is seen up to 10 ms late.
- A parked packet meets cold buckets and their events late, and its shadow passes them as if they were empty.

## The cost

The check is an offline run of the whole load. Halyard for 12 s took 18 and 27 s on five cores of a crowded machine. On a quiet guest, 20 s took 10 s on 16 cores and 21 s on six. Mainsail was not timed: by its offline rate it takes about five times its length on 16 cores.

## What went

The meter of lumps, `displaced`, the count of late copies, `missing_gap`, the limit on rough packets, and every withheld figure. The meter also sent each lump that waited down the scalar path.
