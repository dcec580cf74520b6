# Five studies from the manual of 0.6.0

A model that had written none of skein did these from README.md, docs/ and examples/, just after the manual had been cut by a third. It read the source only afterwards, to mend what it had found. The machine was crowded, so most real-time runs were `late`. Figures that depend on timing are the model's due times, or come from offline runs. Each was run once, unless seeds are named.

## Numbers beside answers worked out apart from skein

| study | figure | skein | apart from it |
|---|---|---|---|
| 1. The tutorial | Time to fetch, Berlin | 56.7 ms | The tutorial says about 55 |
| Reno and BBR, `count` of 1 and 3 in a fair cell of 24 Mbit/s, two seeds, read from Python | Each flow's rate, seconds 2 to 6 | 23.9 to 24.0 Mbit/s, and 8.00 | 24 and 8 |
| Six bulk users in a cell of 60 Mbit/s, three seeds | Goodput; its 95% margin | 57.58 Mbit/s; 0.0341 | At most 57.92; 0.0341 |
| 2. 120 Gbit/s, with the sample of 0.1 that `check` advised | Loss at a link that is 131% full for 6 s of 8 | 17.35%, as in `replay --exact` | 17.9% |
| The same link at 98.6% and 89.6%, with a sample of 0.07 or a lead | Mean wait | 164 and 23.2 µs with either | M/D/1 and the other hops: 171 and 23 |
| The same link at 75.8%, where it is cold | Mean wait | 57 µs with the sample, 6.4 with the lead | 10 |
| 3. A lead, on one host and on three with 20 ms of slack | Wait at 80% load | 0.8 to 1.3 ms in each second | M/D/1: 1.0 |
| A live event that overloads that link by a third | Loss; wait | 26% and 24%; 99 ms | 25%; the queue of 100 ms |
| A host is killed under lead and slack | Real packets beside their replay | 3,914 of 3,914 identical | |
| The front's host is killed | Rows of packets | 803, of which 26 `host_lost`; its output came back with the host | |
| `hot = "0 %"`, with split routes, rain, two links, a fleet and events | Fates and due times of 29,900 packets | The same as with no lead | |
| 4. A matrix from a spreadsheet, with the grid and with 384 own links | Five paths and their delays | The same hops, within 6 ns | Walker orbits and Dijkstra in SciPy |
| 150 Mbit/s over a link of 100 | Delivered | 100.2 Mbit/s; all of it once next hops split it | 100 and one queue |
| A link's table with 10% loss | Lost of those that it sent | 10.1% | 10% |
| 5. A ramp of rain to 25 mm/h, and a share on top | Rate in each second | Within 0.35 Mbit/s on the ramp, and 0.02 after it | The manual's formula |
| A ground link | Delay; loss | 23.231 ms; 1.85% | 23.100 and the server's hop of 0.131; 2% |
| A tree | Packets lost | 13.61% | 13.6% of `links.csv`'s directions |
| `ping` to a fleet on Iridium | Delay | Within 86 ns | The slant range at `links.csv`'s elevation |
| nginx from an image, and a sweep of 4 and 16 Mbit/s round a run at 8 | Time to fetch 2 MB, which came whole | 4.22, 2.17 and 1.16 s | 4.14, 2.07 and 1.04, and the first round trips |
| `examples/starlink`, 2 s offline with no applications | Packets offered; lost to queues | 11.6 million; 0.80% | 11.6 million from its rates and sizes; `check` foresees 0.79% |

The recipes for a matrix and for a controller gave the figures that the manual states.

## Mended

- [A sweep gave a throughput of 0 to a pair that an arm does not have](../bugs/sweep-invents-zeros-for-absent-pairs.md). This was the only wrong number.
- **`server-$SKEIN_INDEX` named no pair.** That is how the manual has a `count` of clients call their servers. With 40 of each and a sample, no bucket was hot, the wait was about 1 ms off, and the run was `late`. The advice was to list 40 pairs, which a sweep over the count cannot do. The index is now put in before names are sought, and that run equals the exact model.
- **`background.pairs` and `hot` were refused without a sample or a lead,** with the advice to remove them. So the manual's own example was refused, and `check` could not advise a sample for a file that had them. They are now read in any case.
- **`check` passed slack with real packets and no lead,** which `run` refuses. Both now use one rule.
- The manual said that an offline run without `--packets` has no pairs, but listed ones count. It did not say that tables of weights and next hops need a time, that a matrix's names ignore case, or that `front_host` is absent on one host.

## Left as it is

- Some messages call the user's file `inputs/NAME`, which does not exist yet. The reference now says so.
- A lost host is reported "with its 550 satellites and endpoints" even if it had no endpoint.
- `check` counts a download at its terminal's rate even in a slower cell: 46,700 packets a second where 24 Mbit/s allows 2,800. It errs on the safe side.
- `check` passes a `user` that the image does not have. `run` refuses it.
- `check` took 71 s on `examples/starlink`, on crowded cores. The manual says 5 to 20 s. That scenario was not run in real time.
- `--sample 5%` is refused, with the right form in the message.
- A fleet's or a `count`'s name cannot stand in `background.pairs`, and a command that calls a fleet names no pair.
- A `valid` run with a lead failed `replay --exact` for one pair of 13: its mean wait was 26.2 ms against 25.5, and 26.8 with slack. It ended in an overloaded FQ-CoDel queue of 1 Mbit/s, and its two neighbours there were off the other way. That looks like chance, which the limit on delay does not allow for. It was not looked into.

Tables typed as spreadsheets save them were read rightly: a byte-order mark, semicolons, decimal commas, empty columns and rows, and times as `1.00E+09`. About twenty with a missing unit, a wrong heading or a row of totals were each refused or warned of, with a message that said what to do.
