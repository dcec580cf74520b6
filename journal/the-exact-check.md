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

## What went

The meter of lumps, `displaced`, the count of late copies, `missing_gap`, the limit on rough packets, and every withheld figure. The meter also sent each lump that waited down the scalar path.
