# Paths were shown that no packet could take

**Found by** an independent check run by a model.

**How it showed.** After `skein event node=server down=true`, `paths.csv`, the report and the live view went on giving a path from that server. They also gave one to an endpoint whose host was lost. The view never said that a server was down.

| cause | fix |
|---|---|
| `explain_no_path` read the calendar that the run began with, which has no live change. Terminals and gateways escaped, as their links are gone from the slot. A server's is in no slot | It reads the epoch's own calendar |
| The log takes a lost host's satellites down, some time later, and never its endpoints | A host shows no route through a node of a peer that it has cut. The view drops what a lost host last said |
| A link that loses everything, or is in an outage for the whole epoch, still has a route | Such a route is not shown, and `skein path` says why |
| The report drew each other pair's last path before the slider's time, or its first, however far off | It draws only samples of that instant |

One rule now decides for both the records and the view. Each host also tells the view which endpoints are down.
`skein path` has all changes in its calendar from the start, and the API reads the epoch, so neither had the first bug.

**Considered.** Filtering `paths.csv` in the merge would have needed each satellite's host at each time, and would not have mended the view.
A row for "no path" would break programs that expect a node in every row.

**A second check,** by a model that had written none of this, found two more kinds. `PathSampler` now holds the whole rule: a sample names a route that a packet could take at its time.

| cause | fix |
|---|---|
| A host is cut after 2 s of silence, and in loose order its peers run on. A host that was paused at 2.1 s was on the paths of 3 s and 4 s | A sample is written only once every peer has passed its time, and dropped if one of its hosts is cut first. The live view cannot wait, and shows the route until the cut |
| A sample in an outage of 7 ms showed a path that `skein path` denied. One in an outage of over an epoch was left out, so a pair whose outages fell on whole seconds had no paths, and no busiest links | The sample is taken as the outage ends, also one of a trace's losses |

Leaving out every sample in an outage would be simpler, but slots begin on whole seconds, just where samples fall.

**Tests.** `test_open_paths.py`, `Describe.RecordsTheRoutesOfPairsThatSent`, `Describe.ARouteIsOpenOnlyIfAPacketCouldTakeIt` and `LiveHistory.WhatALostHostSaidOfThePresentLapsesWithIt`.

## Smaller faults of the pages

| fault | fix |
|---|---|
| The line of lost endpoints came after those on lateness, where the banner's box cut it in half | It comes first |
| At 390 px, columns of fixed width left the names none | The tables have a least width, and scroll sideways |
| The pages rounded a share over 99% down, and the command to the nearest, even to 100% | Both round to the nearest hundredth, and give 100% only for the whole |
| A disconnected page called its hosts `up` | They are `unknown` |
| The exported map had no title | It names the pair and the time |

`test_page_figures.py` and `test_report.py` have their tests.
