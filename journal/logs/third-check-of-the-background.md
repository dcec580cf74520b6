# A third check of the background, matrices, the edge and repair

A model that wrote none of them tried the work that followed 24d73943, as it landed. It looked for a wrong figure under `valid`, and for lost data. It found five wrong answers and one loss.

## Method

Random worlds ran offline for 4 s with a table of real packets, once with a setting and once in the exact model. A world was a ring of 24 satellites or a grid of 144, still or moving. It had one to five loads, and one to six real pairs of 60 to 1,500 B that were Poisson, paced, in bursts or growing.
Some also had burst allowances, managed queues, forked routes, convergence, relays, load `along` a path, events or cells.

A pair was suspect if it was off by a point of loss, or by 0.3 ms under a lead and 0.5 ms otherwise. The exact model then ran again with the real packets 3 µs later, to show what chance alone does.
So the exact model is the reference for these. Matrices were held against geometry and arithmetic, and TCP against the sending kernel's counts.

The machine had a load of 60 to 280, so nothing here says how punctual a run is. "A branch" is a build of the author's work shortly before it landed.

## What was wrong

| at | case | found | true | now |
|---|---|---|---|---|
| 76aff6ad | A lead, with a listed pair whose route moves onto a link that has a `burst` | 58% lost and 64 ms, with no packet rough | 42% and 91 ms | [Fixed](../bugs/link-turns-hot-with-all-its-tokens.md). At b340534a the figures are the exact model's |
| fcdaec46 | Slack of 5 ms, with four moves among overloaded links | A mean synthetic delay of 97.6 ms | 102.5 ms | It is withheld |
| 1e15c48a | `demands.csv` with slack or a sample, for a small demand beside a large one | 30% lost; a p99 of 58.6 ms | None; 46.3 ms | [The table is withheld](../demand-matrices.md) under either |
| 8872d36b | A host returns with each of five results of 20 MB damaged, `cluster up` succeeds, and the other two hosts lose their disks | The two oldest results were lost | 0.5.1 kept all five | [Any damage that is found](../overnight-sweeps.md) has the host read its whole store. At 1a0249cb all five came back. Damage that is only in older files still waits for the slow check, or for `cluster up --verify` |
| d83a7839 | Slack of 50 ms and no packet displaced, with on and off load and load `along` a path | A mean synthetic delay that was 0.2 to 1.3 ms short on each of five seeds | 39 ms | It is withheld under any slack on several hosts. The cause is not known. Over 16 s two seeds were 0.01 and 0.4 ms off, and with either load left out none was |
| d83a7839 | A lead, with listed pairs, a moving sky and CoDel on every link between satellites | Pairs up to 5 ms and 4.2 points off | | [Fixed](../bugs/managed-queue-turns-hot-with-no-history.md). It was a bias, and not chance |

**Still off under `valid`.**

- Under slack the synthetic loss was up to 2.0 points off: 13.9% for 11.9%. That is the limit of 2% displaced, which the manual gives.
- A sample's estimate leaves out that it has fewer packets to count. One of 6,500 packets lost 4.7% for 3.5%, and one of 839 had its mean delay 1.5 ms off. That was at 76aff6ad, and was not tried again.

## What held

| what | at | tried | found |
|---|---|---|---|
| A lead | 76aff6ad, fcdaec46 | 411 worlds, 31 of them `late` | The case above. One other suspect was within chance |
| With the front in slabs, and followed buckets | b340534a | 297, 22 `late` | One suspect, within chance. Every fifth world gave the same rows on several hosts or workers |
| With cells | A branch | 73, 8 `late` | No suspect |
| A sample, judged by chance | 76aff6ad | 325 that were not refused, 82 `late` | No suspect |
| With whole flows | A branch, twice | 221, 2 `late` | Eight suspects, off by up to 3.1 points or 0.9 ms. All were from the earlier build, and none was a suspect with the later one |
| Their `loads.csv`, and three hosts | A branch | 22 | Each link's bytes were the whole load's within 4% and sampling noise, and the rows the same as on one host |
| Slack with a lead, random cuts and up to four moves | fcdaec46 | 171, 59 `late` | No suspect |
| Matrices | A branch | Ten demands among groups and gateways, with times and scales, and 30 odd files | Least delays and distances are those of geometry, and rows add up to the summary. The table is the same on three hosts and with a lead. Each odd file was read rightly, refused, or warned of a column that is not used |
| Large TCP sends that skein cuts | A branch | Three runs of eight uploads, with a segment size of 100, IP options, ECN, a shaper, and four stalls of 0.4 s | Every byte came. Each sender's rows were exactly its kernel's count of segments, none was early, and replays were identical. A sender whose MTU was raised over its link's got `too_big`, as before |
| A last round | d83a7839 | 45 worlds with a lead and cells, 39 with a sample, 28 with slack, and the uploads with stalls | One suspect, which is the CoDel world above |

## Faults

`tools/promises` held probes' logs, clients' answers and results against [the five promises](../../docs/promises.md): never early, nothing vanishes, one epoch a hop, saved survives, and loss is reported. The load was light.

| runs | at | faults | found |
|---|---|---|---|
| 11 with a lead and slack | fcdaec46 | The front's host or another is killed, paused or cut off; two are killed; live events, with and without a kill | No breach |
| 8 of that kind, half without slack | d83a7839 | A kill, a cut, and live events | No breach |
| 4 offline, with slack alone | fcdaec46 | A kill, a cut and two pauses | The counts add up |
| 8, half with a lead | 8872d36b | The client is cut off for 20 s. In six a host is meanwhile killed, wiped or cut off | No breach. `fetch` gave the client's bytes |
| 2 | 8872d36b | The same, with Ctrl-C during the cut | `not saved`, and exit status 5 |
| 5 results | 8872d36b | One host is wiped while another's copies are damaged, and after `cluster up` the third loses its disk | All five came back |
| 3 sweeps of 16 runs on four hosts: plain, with slack and with a lead | 8872d36b | 12 kills, cuts, pauses and wiped disks | Every run counted, had the digest of a run with no fault, and was fetched with the same bytes |

Not tried: a heavy load, real machines, a host that dies with a large send half cut, a host that joins a sweep, whole flows under faults, and the fixes for NATs and `tc` queues.

## A second reading of changed tests

| tests | as strict as before? |
|---|---|
| `test_sweep_scratch*.py`, `test_sweep_beside_others.py` and `test_stock_kernel.py`, since 0.5.1 | Yes, for runs that have copies, empty temporary folders and inputs that cannot be written. What went was about layers |
| `test_replay.py`, `test_change_in_a_stall.py`, `test_moves.py` and the simulator's `changes`, since 0.5.1 | Yes. What went was about loose order |
| `test_lead_on_hosts.py` | No. It again asks that some lead is left after a pause, that packets before a fault are not rough, and that an offline run outlives a host without the front. That some packet is rough is asked only offline, since in real time the hole may last just 0.4 s |
| Its test of rough packets after a move | Replaced by `test_true_times.py`, which asks for the exact model's waits |
| `test_sample_verdict.py` | One is looser: the estimate of loss must exceed the error, where it had to be within 60% of it. The estimate is now a bound, which is 8.9 times the error there, and the test allows 10. The others list no pair, so that they still meet lumps |
| `test_slack.py`, `test_out_of_sight.py`, `test_matrix.py`, `test_idle_cores.py`, the edge's and the scheduler's unit tests, the plain model and the simulator's `store` | Yes. They follow new rules, with the same limits |
