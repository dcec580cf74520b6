# A manual that stands by itself

**Problem.** A review by a model found sentences that someone doing a study could not follow, and facts that were only in `src/`. At e2fc8859 the users' pages had 48 links into `src/`, which the package no longer ships.
Each fix had added its corner case to the sentence nearest to it.

**Chosen.** A fact goes in one of three places, by who needs it.

| place | holds |
|---|---|
| A page of `docs/` | What a study needs, with the common case first. Every key, option and column |
| `docs/reference.md` | What a user looks up after a refusal or a failure: formats, JSON, rare limits, earlier releases |
| A README in `src/` | Rules that only someone who changes the code needs |

`test_manual.py` refuses a link from a user's page into `src/` or the journal.

| not chosen | why |
|---|---|
| Ship the pages of `src/`, as 0.4.0 did | They mix users' facts with threads and protocols, so a reader cannot tell where to stop |
| Drop the corner cases | Each still holds, and a user who meets one has no other way to learn the rule |

**What it did not gain.** Brevity. The 18 pages that were rewritten had 29,400 words, and have about 28,600. What they lost to the reference, they nearly regained in four recipes, a list of words, and sentences that were unpacked.
The reference adds about 7,700, most of them from `src/`. Much of what is left is tables of keys and columns, which shrink only if the product does.

## Contradictions

| the manual said | the code says |
|---|---|
| Every limiter's whole state is one time | That holds for a bucket with tail drop (`Limiter`). Managed queues and cells hold their packets |
| In a cell the API gives the lesser of two rates, but `links.csv` what the member would get alone | Both call `rate_within_cell`, which is the second. It equals the first unless the link is traced |
| A cell's `queue` drops any packet that would wait longer | Only going down. Going up, `Beam::refusal` takes the longer of that and the terminal's queue, and sets no limit on the wait if the terminal's is in bytes or packets |

The last was checked offline, with 20 Mbit/s sent into a cell of 10 Mbit/s and 50 ms. These are the longest waits, under `fair`, `fifo` and `priority` alike, to 1 ms:

| the terminal's own queue | down | up | either way, under `fifo` with `head_drop` |
|---|---|---|---|
| 20 ms | 51 ms | 51 ms | 51 ms |
| 200 ms | 51 ms | 201 ms | 51 ms |
| 400 packets of 1,250 B | 51 ms | 401 ms | 51 ms |

## The pages for look-up, cut for 0.6.0

The twelve pages from `scenario.md` to `weather.md`, with the reference and the architecture, had grown to 29,400 words. They now have about 17,600, counted by `wc -w`, which takes each bar of a table for a word. The aim was 15,000.

This overturns the rule above that every corner case belongs in the reference. A refusal's message already gives the remedy, so the manual need not list what is refused.

| what left the manual | where it is |
|---|---|
| Rules for doubtful files, the list of warnings, and what each earlier format meant | [The scenario's reader](../src/model/scenario/README.md) |
| How threads choose their work, and share the cores | [The scheduler](../src/dataplane/scheduler/README.md) |
| Corner cases of routes, ramps, LANs, mirrors, replays and a sweep's numbers | The README of the folder that has the rule |
| Sizes, and what is not modelled | [One page of limits](../docs/limits.md) |

What stands in the way of 15,000 is tables of keys, headings, columns and JSON, and examples. They make up over half of what is left, and users rely on each name in them.

## The guides, cut for 0.6.0

The README and the eleven guides had 22,000 words, and over a third of the README was limits. They now have 15,700. A tutorial, a page on choosing how to run and a page of limits add 2,600. The aim for all fifteen was 14,500.

| what left the manual | where it is |
|---|---|
| How hot buckets are chosen, when a sample is refused, and the full tables of errors | [A sample](a-sample.md#the-rules-in-060), [hot buckets](hot-buckets.md#the-rules-and-errors-in-060) and [slack](slack.md#its-errors-as-it-stands) |
| Which folder a host takes, and which hosts `up` and `down` touch | [Following the cluster file](following-the-cluster-file.md#the-rules-of-up-and-down-in-060) |
| Corner cases of a result's keys and columns | [The merge's page](../src/results/merge/README.md#keys-and-columns) |
| Copies of the systemd unit and of the recipes' scenarios | Those files |

The promises lost next to nothing, since each of their sentences is a limit. The result's page lost only a fifth, since it must name every key and column.

A model ran the tutorial's commands as the page gives them, apart from the build and `apt-get`, on two cores of a busy machine. Of the first sweep's nine runs, seven were `late`, and all of those were within the tutorial's tolerance. That is why its scenario has one from the start.
