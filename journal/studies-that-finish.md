# Studies that finish

## The problem

A sweep counted only `valid` and `usable` runs. On a busy guest, fifteen video calls gave no means at all, though the study was of freezes of 150 ms. `--redo` tried each run once more, and removed the earlier result from the folder, so nobody could see how many tries a figure had taken.

## The options

The trial was three arms with five seeds: 2 s of UDP at 3 Mbit/s each way, in runs of 4 s on two hosts. Three ran at once on three cores of a guest whose load was about 70.

| option | runs that count, of 15 | further time |
|---|---|---|
| As before | 5, after 28 s | |
| `--until-counted 5` | 9, after 30 more runs | 55 s |
| `tolerance = { error = "5 ms", share = "1 %" }` | 15. The worst packet was 5.5 ms late | 0.4 s, since no run is repeated |
| Limits of the verdict that a scenario sets | Not built: `valid` would mean something else in each result | |

Trying again is the weaker cure, because a machine that is busy stays busy. It is for the odd long stall. Both were kept.

## Where the errors are counted

| where | for | against |
|---|---|---|
| In the merge, into the summary | No further pass | The tolerance is fixed when the run is made, and results of earlier releases have no count |
| A histogram for each pair, in the result | Any tolerance, later | A new table, rounded at the limit, and again not for earlier results |
| From `packets.csv` (chosen) | Exact for any tolerance and any result. A sweep of 0.4.0 was judged with no run repeated | One more pass, and the file must be there |

So the tolerance is no part of a run's name. That lets a user choose one after seeing the runs, which is why the page states it beside each run's errors.

The pass first ran on one core. With 3 million packets it took `skein run` from 8.7 s to 11.9 s, and with 3,000 it cannot be seen. It now shares the replay's way of reading a table in pieces, and so does the pass that finds each pair's span.
On three shared cores the two passes together took 2.8, 4.1 and 3.2 s before, and 3.4, 2.5 and 1.9 s after. That is noisy, and was not measured on more cores. The largest cost is the CSV reader, which copies all 31 cells of a row to use five.

## What a tolerance must not excuse

The share of late packets alone would count some wrong runs:

| case | why packets do not show it | rule |
|---|---|---|
| A call beside a download | The call is under 1% of the packets | Each pair is judged too, with the verdict's own floor |
| A host stands still | Its applications do too, and send nothing | A recorded stall must be within `error` |
| A late notice or start | Their packets keep time | Each has its own limit |
| A controller's late answer | It is dropped, so the routes differ, and the run is still exact | Never excused |

The last was missed at first: it became a cause of `late` while this was being written, and the rules listed only what was not excused. Now each of the verdict's `reasons` must be of a kind that the tolerance measures.
A list of causes in the summary would be neater than knowing them by their words, but earlier releases' results have only the words. The verdict writes and recognises them with the same constants, and a reason that is not recognised is not excused.

### Stalls under a second

A run of 20 s with a steady ping was frozen whole, six times for 0.7 s, which is 21% of its time. Only 45 of 3,694 packets (1.2%) were over 5 ms late, because a frozen sender sends nothing. A share of 2% would have passed its packets, with six freezes that the network never made.

| option | against |
|---|---|
| A cap on the worst error | One more number, which the user did not declare |
| Recording shorter stalls | It changes verdicts, and earlier results have none |
| `waits.csv`'s `behind_ns`, or the latest release | The first is for 1 ms, not for `error`. Both count time in which no application was sending |
| Holding to `share` the time for which any packet was overdue (chosen) | A stall with no packet in flight is seen only from 1 s, as by the verdict |

For a steady sender that does not stall, the share of time is about the share of packets, so the rule adds little there.

### Stalls with no packet in flight

That left a wrong answer. A run of 5 s with two pings was frozen for 0.7 s between them. No packet was late, so it was even `valid`, and it counted under a tolerance of 30 ms for 2%.

| option | against |
|---|---|
| Making such a run `late` | Nearly every run on a guest has some gap, and the limit would be a guess |
| Each second's longest gap, in `waits.csv` | Several stalls in a second count as one, and their overlap with packets or other hosts is unknown |
| A row for each gap of 2 ms or more, in `stalls.csv` (chosen) | A crowded host wrote 855 in 16 s. Earlier releases' results have none, so no tolerance excuses their lateness any more |

The guess above, that recording them changes verdicts, was wrong: the verdict leaves out those under 1 s.
A stall counts as a packet in flight would have, for its time beyond `error`. That is held to `share` of the run, and of its packets' span, whatever the verdict. The frozen run now has 13.4%, and is tried again.
Only hosts with endpoints count. A stall of an application's core alone is still not seen.

## The record of attempts

The first idea was to read attempts back from the results that are set aside. A try that its hosts cut short leaves no folder, and so would not be there. Each run has a small file of its attempts instead, keyed by their ids, so a try that is recovered after a crash is not listed twice.
Folders are not stored in that file, since a sweep may be someone else's and they become links on the page. They are found by id.

`N` counts the results on record, not those of one command. Otherwise repeating a command would try without limit, and "up to N" would say nothing about the study.

A run whose application failed is tried again, since it does not count. That can flatter an arm in which the network makes the application fail, so the page lists every attempt with its reasons. A failed check never causes another try.

The record costs an ordinary sweep nothing that can be seen: 60 tiny runs took 6.4, 6.2 and 6.8 s without it, and 6.5, 6.5 and 6.1 s with it.

## Tests

No test can time a stall on a busy machine. `test_until_counted.py` therefore edits an offline result into a late one, and `judging_test.cc` has each rule at its limit. Both plant a stall in `stalls.csv`.
