# What a sweep compares

**Problem.** The page had loss and mean delay over all real packets. In 6 s downloads under the `starlink` preset of the time, CUBIC had a mean delay of 13 ms and BBR 34 ms,
so CUBIC won. It was carrying 24 Mbit/s and BBR 183, which the page did not show. Three fixed decimals also gave a loss of 0.0006% an interval of 0.
(Those runs were late, on a busy machine, and were counted anyway to try the page.)

## Throughput's denominator

These were reasoned about; only the last was built.

| bytes over | flaw |
|---|---|
| The run's duration | Every transfer of a fixed size ties, and the transport that resends most leads |
| The intervals in which something arrived | A stall costs nothing |
| **The time from the first packet between the two endpoints, in either direction, to the last** | A flow that dies early and silently looks quick, so the volume is shown next to it. Another flow between the same two, such as a ping, stretches the time |

The time was first taken in whole intervals of `flows.csv`. Recomputed from `packets.csv`, a transfer of 0.7 s read 14% low and one of 1.7 s 4% low, and their paired
difference of 0.18 ± 0.25 Mbit/s read 0.29 ± 0.17: a finding that was not there. It now comes from `packets.csv`. Two more columns in `flows.csv` would be quicker to read, but earlier results would lack them.

A run with no packets for a pair has a throughput of 0, since leaving it out would flatter its arm. It has no delay, and the page marks the arm as short of runs.
My first page put throughput beside each pair's delay, and still showed the old overall delay alone. It now has its own throughput too.

## Applications' numbers

This section and the next describe releases up to 0.4.0. [A sweep is now told](a-sweep-is-told.md#which-numbers) which repeated names to average.

A file with a fixed name and format would be simplest to read, but iperf3 and most other tools already write JSON or CSV. So every such file is read, by its extension,
under one rule: a name that repeats gives its mean. iperf3's report gives about 65 measures, so the page folds it and puts those that never vary last.
Asking the table reader for "the first row with two cells" took `h1;1,5` for a header, at the comma; the header is now always the first line.

## What a mean leaves out

In 0.3.0 a column of 40, `timeout`, `timeout` and 50 had a mean of 45, with no note. A column of `40ms` and irtt's `.json.gz` gave nothing. Runs that printed `900 ms`, `950 ms` and `4.2 s` gave two measures, so the mean in ms was 925, where it is 2,017.

Every cell, JSON leaf and line now goes through one function, which finds a number, a missing value or a word.

| choice | why |
|---|---|
| A word among numbers leaves no mean | A mean of the rest flatters the run with the most timeouts, and the tables carry no notes |
| A missing value leaves the mean, with a note | Sparse columns are common, and 0.3.0 gave that mean |
| Convert to the smallest unit that the name has, and only if it has several | A base unit for all would have changed every existing table |
| Letters that touch a number must be a known unit | Otherwise a hash such as `3fa` is a measure |
| A name with only words is noted if it looks like a number, or if another run has a number there | To note every label would bury the rest. iperf3's report gives no note, but irtt's gives six, for settings such as `3x4s` |

`1,234` in a table with no semicolons was read as 1.234. It is now left out with a note, since a tool that prints it usually means 1234.

## Cost

Four arms, with about 80 measures a run. The time is for a whole command that finds every run finished, so it reads them all and writes the page and tables twice. Three tries each, on 32 shared cores with a load average of about 25.

| runs | processor time | peak memory |
|---|---|---|
| 48 | 0.10 to 0.13 s | 20 MB |
| 200 | 0.32 to 0.36 s | 30 MB |
| 800 | 0.97 to 1.19 s | 71 MB |

The page then had a dot for every run, and was 6.4 MB at 800. It now has at most one a pixel. During a sweep, rewrites are spaced by the number of values, so their share of the time stays fixed.

## Running a result again

A result's `scenario.toml` started its applications in the result's folder. A setting for the folder would have entered each run's name, so that moving a study redid it all.
The folder is a file beside the scenario instead, added at launch.
