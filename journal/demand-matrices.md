# Demand matrices

## The problem

Studies of routing and topology start from a table of demands between cities. skein had one `[[traffic]]` entry for each pair, and at most 4,000, so 100 cities were refused. Its synthetic figures were totals, so no pair's loss or delay could be had.

## A demand is made of ordinary flows

The engine already runs millions of flows, each with its own ends and rate. So a matrix only adds a way to list them, and one new kind: from a gateway to a gateway. No hop changed.

| question | chosen | weighed, and not built |
|---|---|---|
| What is a city? | A group of one terminal, so events, samples and `check` know it already | One group for all cities needs a map through the sorting of its terminals, and no event could name one. A gateway would relay others' packets, and draw every group's traffic to itself |
| Times | One `Traffic` for each different start and stop, after the file's own entries | A start and a stop in each flow would lift the limit of 4,000 spans. But the generator reads them by entry in its inner loop, and every forecast goes by entries |
| A group's flows | One for each terminal of the larger end | One for each sender, as in other entries, would have a city send all its traffic to one of a group's terminals |
| Two rows for one pair at one time | Refused | A series with only a column of times means "replace", and a list of flows means "add". Either guess is silently wrong for the other |
| Stretch | Mean delay over the light time | A path's length is not in a synthetic packet. Walking each flow's route in each slot would cost more than the run |

Three things assumed that a terminal has few flows, all of them always on. Room for births and the count of threads added up all spans, which for 100 spans is 100 times too much. `PeakLoad` takes their peak. A task draws all of a terminal's flows at once, so the block's length now follows the busiest terminal. And scratch space had room for 4,000 flows of one terminal.

## Counting

A packet's end is known to one worker of one host. Each host tallies ends by row, and writes all rows as the run ends. The merge adds them. Every sum is of integers, so the table is the same on any hosts.

| for p99 | why not |
|---|---|
| A dense histogram for each row | At 128 bins an octave it is 1 to 2 kB, for a row that may have ten packets |
| A sketch such as t-digest | It depends on the order of packets, and so on the hosts |
| **Only the bins that are used, in order** | Chosen. 8 bytes for each, and never more than for each packet |

Tallies for each worker would multiply a million rows by 32. So workers share them under 16 locks, in batches of 1,024, and keep what a busy lock holds up. While all copies fit in 16,384 tallies, each worker has its own.

A lost host takes its tallies with it. Writing them each second would be a million rows a second, and would still leave its last packets without a row. The survivors' counts would look like loss, so the table then has no rows, and the `degraded` result says why.

## A wrong guess: a sample and slack

At first the table was written under both, with a sentence in the manual that the verdict bounds only the error of all packets together. An independent check by a model put a small demand beside a large, idle one. Both runs were `valid`:

| | the small demand | in the exact model |
|---|---|---|
| Slack of 50 ms, and an event just after the demand's end | Lost 30%, with a p99 of 59.6 ms | Lost none; 38.8 ms |
| A sample of 0.25, at a link that is 99.5% full | A mean of 45.0 ms, and a p99 of 58.6 | 41.6; 46.3 |

So the table is now withheld under either. To give it again, the lumps' estimated errors and the displaced packets must be summed by row, and p99 needs a bound that neither has.

## Cost

All on a 32-core guest whose load average was near 100, so the processor's time is given, and only large differences mean anything.

| Halyard, offline | before | unused | `record.demands` |
|---|---|---|---|
| Samples in user code, 3 s on 2 cores, three runs in turns | 14,135; 14,807; 14,921 | 13,706; 14,580; 15,992 | |
| Processor seconds, 5 s on 16 cores, in turns | 31.0; 27.4; 26.9; 28.2 | 33.5; 31.7; 29.1; 31.2 | |
| Seconds for those 5 s, in a calmer minute, in the order ABBA | 1.72; 1.63; 1.70; 1.69 | 1.82; 1.65; 1.62; 1.62 | |
| Processor seconds, of a later build | | 31.2; 30.8; 31.2; 28.3 | 38.1; 36.5; 40.1 |

The digests are equal. The second row looked like a cost of 10%. But the first row's profiles agree to 0.7 points in every function, and the third row's means to 0.4%. Unused, the code is one test for each window and one for each drop.
Recording costs about a fifth, which is why it is off without a matrix. The first meter took 29% of all samples, since it read each packet's identity and then its flow, one miss after the other. Copying the identities first, and keeping all of a flow's facts together, made that 17%.

Gravity matrices of 10 Gbit/s over 1,584 satellites, for 10 s offline on 2 cores:

| cities | demands | `check`, processor s | `run`, processor s | memory, MB | `demands.csv`, MB |
|---|---|---|---|---|---|
| 100 | 9,900 | 1.5 | 5.4 | 123 | 1 |
| 317 | 100,172 | 3.9 | 5.9 | 153 | 10 |
| 1,001 | 1,001,000 | 21, and 9 in a later run | 15 | 388 | 89 |
| 2,001 | 4,002,000 | 78 | 38 | 1,121 | 297 |
| 100, in 100 spans | 990,000 | 7.8 | 15 | 359 | 68 |

A run of 2 s with a million demands took 5.5 s from the command to its saved result. It reads the file in the client and again in the host. For the last row `check` foresaw 1.1 GB, three times too much, and we did not find out why.

## Checks

| against | result |
|---|---|
| The plain model, for each demand's fates, least and mean delay | Equal, on 1 to 5 hosts, with moves. p99 is within 0.4%. With a sample or slack, the totals are equal |
| LEOCraft's medians of stretch | [315 of 319 within 0.5%](../bench/validation/README.md#leocrafts-stretch). The usual 0.11% is its radius of 6,378 km |
| A linear program | [Never over it](../bench/validation/README.md#a-matrix-and-its-linear-program), and equal under a light load |

At 5 and 8 degrees skein gave the same stretch, and was up to 9.5% over LEOCraft. Its range there is 6,311 and 3,952 km, where the horizon is 2,705 km away, so its links pass through the Earth. The worst of the others, 2.1% at an inclination of 167 degrees, was not looked into.

The program shows what the balancer leaves. On one hot spot it gets 99% of the optimum. On 56 demands over 144 satellites it gets 90% at 100 Mbit/s, and 43% at 800.
