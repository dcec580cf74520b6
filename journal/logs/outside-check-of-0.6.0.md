# The outside check of 0.6.0

A model that wrote none of skein held it against what its brief and manual promise, with programs and a checker of its own. It did so at 1e97ee6a, again at 86b412f9 after the engine's last planned change, and then on the fixes, at 2f6bb509 and 4a378652.

No breach of the five promises was found under faults. Random worlds gave nine wrong answers under `valid`, with a lead, a sample or slack. **Two of those are [still open](#open).** None was found in the exact model.

## The promises

| from | promise | checked by |
|---|---|---|
| The brief, [promises](../../docs/promises.md) | No packet is early, and late ones are counted | The receiving kernel's timestamps, the bytes that TCP had read by each instant, and the speed of light |
| | Every real packet has one row, with its true fate | Each datagram's log at both ends, and both kernels' counts of segments |
| | A hop uses one epoch, and epochs apply in order | `hops.csv` against the clock, and `epochs.csv` across hosts |
| | A saved result survives, with the same bytes | `fetch`, before and after the loss of two disks |
| | A lost host is reported in time, and the run is `degraded` | The faults' own times, against `status` and the result |
| [Clusters](../../docs/cluster.md) | A short stall or one cut link loses no host. A run outlives its client. After `cluster up`, two disks may be lost | The same runs, and deep damage |
| [The result](../../docs/result.md) | Counts add up, the exit status is the verdict's, and a replay is identical | Every run under faults, and a quarter of the worlds |
| [The background](../../docs/background.md) | Under `valid`, each pair fares as in the exact model. With `hot = "0 %"` a lead is exact. A lead's synthetic figures are those of a sky with no real packets. Hosts and workers change nothing | Random worlds |
| [Matrices](../../docs/matrices.md) | `demands.csv` is right, adds up, and is the same on any hosts | M/D/1, geometry, and the worlds |
| [Sweeps](../../docs/sweep.md) | A run that loses a host is done again. A sweep resumes, and waits for hosts. Its means and intervals are right | Sweeps under faults |

## Faults

Four hosts and the client each had a network namespace. A run took 12 s on one, three or four of them, with 1,584 moving satellites and a link that was 93% full.
Six endpoints each sent 300 numbered datagrams a second, and four sent TCP at up to 100 Mbit/s, whose every byte was checked. After each run two of the disks were wiped, put back or damaged, and the result was fetched.

| fault | how |
|---|---|
| A host ends | One or two are killed, in mid-run or at the end; SIGTERM; a restart |
| Its disk | It comes back wiped, from a copy made earlier in the run, or with half of its files damaged |
| Silence | A long pause; three short ones; a cut from the others, from everyone, one way, of one link, or into halves |
| Others | The client is killed; live events |

| at | runs | rows, in millions | found |
|---|---|---|---|
| 1e97ee6a | 86: those 18 faults in exact order, with a sample, with a lead, and with a lead and slack; some on one host | 8.7 | No breach |
| 86b412f9 | 50: twelve of the faults, in the same four ways | 3.5 | No breach |
| 4a378652 | 6, five of them with a sample or a lead | 0.8 | No breach |

- Packets lacked rows only after `unrecorded_after_ns`, and in the latest revision only where that host's disk was lost too.
- With a `host_timeout` of 1 s, the second round's results date a kill within 0.3 s, and a silence within 1.35 s.
- In eight cuts and pauses, `status` answered later than 1.7 s: after 1.8 to 2.7 s, and once after 6.4 s in a run that was stopped for being 5 s behind. The manual allows for hosts that stand still, so that proves nothing either way.
- At 1e97ee6a the edge cut large TCP sends itself, and at every commit it joined segments. Each sender that outlived the fault had as many rows as its kernel's count.
- The checker caught a removed datagram, a removed segment, a false drop and an early release that were planted in one result. Its own first version gave false alarms: it read TCP's counters before a flow's end, and compared a sweep's own marker files.

**Sweeps.** 21 sweeps of 12 runs on five hosts, seven of them with applications, met 174 faults. Those included the client's death, its loss of the network, and all hosts killed at once. One gave up early, as below.
In the others every run counted, and had the digest of a run with no fault, or an identical replay. 240 means, differences and margins were those worked out from the results, and each result had the same bytes after two disks were wiped.

**Deep damage.** A host came back with a bit flipped far into its older results, `cluster up` exited 0, and the other two disks were wiped. At 1e97ee6a that lost a result in two trials of two, [as was known](../overnight-sweeps.md#a-copy-counts-once-it-has-been-read). With that fix, none of nine did, also beside a run or with a second restart.

## Answers worked out apart from skein

A plain model of four still rings was written from [the model's page](../../docs/model.md) alone, at 1e97ee6a. It gave all 31,600 packets the same fates as skein, and 99% of each ring's due times within 7 ns: in exact order, with a lead, and with a lead and slack.
At a link with Poisson load, probes' waits were within 0.7 µs of M/D/1, also with a sample. Delays in `demands.csv` were within 1.2 µs.

## Random worlds

Each ran offline for 4 or 6 s, on a ring of 24 satellites or a grid of 196, with a setting and in the exact model. Links were often full. Worlds drew managed queues, bursts, gateways, outages, forked routes, matrices, events, and one to five real pairs. Later ones also drew cells, load `along` a path and logged changes. Slack had random cuts and up to four moves.

A pair was suspect if it was off by a point of loss, or by 0.3 ms of mean delay, or 0.5 under a sample. The exact model then ran with the real packets shifted in four ways, and what lay outside that spread ran on four or five seeds.

| worlds that ran, and those that were `late` | 1e97ee6a | a branch | 86b412f9 | on the fixes |
|---|---|---|---|---|
| A lead | 450, 34 | 151, 4 | 249, 12 | 149, 10 |
| A lead and slack | 449, 144 | 100, 47 | 151, 52 | 68, 25 |
| Slack alone | 80, 28 | | | |
| A sample, with real packets | 224, 4 | | 140, 3 | 133, 2 |
| A sample alone | 74, 14 | | 93, 6 | |

No world broke a promise of exactness: all buckets hot, a lead's synthetic figures, other hosts and workers, or a replay.

### Fixed

Each was run again on the fix.

| case | found | true |
|---|---|---|
| A lead. An antenna turns, and a cold link's queue joins the pair's. Real packets would have drained it | 87.0 ms | 85.9 |
| A lead. A paced pair passes a cold, busy satellite on its way to a full queue | 57.9% lost | 53.2 |
| A lead. An added `delay` ends just as the pair's route moves onto its link. The held packets should leave a standing queue at the next | 102.2 ms | 105.2 |
| A lead and slack. A move's burst is dropped at a full cold link before the pair's path | 37.9% lost | 51.8 |
| A sample. Whole flows meet lumps at a busy cold bucket before a hot one, in three worlds | 62.6% lost; 66.9 ms | 57.9; 64.7 |
| The same where that bucket's load is from a cell, which the first fix missed | 56.8% lost | 61.5 |
| A sample's own loss and delay at full queues. They are now withheld, and none that was given was off in the last 93 worlds | 37.7% lost; 61.8 ms | 26.2; 60.8 |
| An image's unpacked copy is damaged in the store | The program got the damaged file | |

A resumed sweep also gave up within 2 s when all hosts restarted, where it should wait 3 minutes. That was seen once. Its fix has a unit test, but a script aimed at it failed on neither build.

### Open

Both runs are `valid`. The first lists its pairs, and has no rough packet. `hot = "0 %"` was exact in every world with a lead that had it.

| case | found | true | on three other seeds |
|---|---|---|---|
| A lead. A pair with load `along` its path reaches a link that a full one of the same rate feeds. Its loss there depends on microseconds that it waits at cold links | 81.8% lost | 83.9 | 1.6 to 2.1 points low |
| A sample. A gateway goes down, which moves a flow off the pair's two full links. The pair's packets that were then queued on the first lose 55% for 93% | 101.8 ms; 64.3% lost | 98.1; 65.3 | 3.0 to 3.8 ms long |

Seven more suspects were left. Four were within chance on other seeds. One was 0.6 ms off beside a pair that was not listed, and one up to 0.55 ms with load `along` its path. The last lost 95% under a sample. At 2f6bb509 its mean delay agrees on three seeds, and is 4.3 ms long on the fourth.

All but the last round found something new, so these are not the last. The exact model is itself touchy in such worlds: behind a full link of the same rate, evenly spaced packets lock in phase, and one world's synthetic loss went from 25% to 35% with the seed.

## A second reading of changed tests

These are the tests that changed from 24d73943 to 4a378652.

| tests | as strict as before? |
|---|---|
| `test_host_loss.py` | Yes. The old limit failed a right result. In a run that is on time the new one is under 1 s before the kill, and it comes from the probes' logs |
| `test_the_demands_figures_are_refused…` | Stricter: an offline run is now refused too |
| `test_out_of_sight.py`, `test_repairing_host.py`, the scrubber's and the simulator's | Yes. They follow the new rules, and `--verify`'s test now asks the same of plain `cluster up` |
| `test_lead_on_hosts.py` | Yes. With all buckets hot it lets a run be `late`, but only for displaced packets. Rough packets after a move are tested again |
| `test_sample_verdict.py` | Its estimate of loss was loosened from 60% to ten times the error, and is now pinned within 10% of a worked-out bound. The rest list no pair, so as still to meet lumps |
| `test_sample.py`, `test_slack.py` | Yes. They read `rough_delay_ns`, with the same limits |
| The edge's | Yes. Two went with the cutting of large sends, and one now asks for a row for each segment that a full ring loses |
| `test_old_store.py` | It no longer compares the checksum of `report.html`, which is drawn afresh |
| The choice of hot buckets and cuts, `test_known_issues.py`, `test_recipes.py` | Yes. They follow new rules |

## Not checked

- **Keeping time.** The machine had a load of 60 to 200, so no run under faults was `valid`. In at least 37 of them TCP moved under 1 MB, and 26 were stopped for being behind.
- A heavy load, real machines, skewed clocks, a power cut that loses unsynced writes, full or hung disks, and running without root.
- Halyard and Mainsail with a lead or a sample; background users, controllers, several links, LANs and `attach`.
- Images had only a dozen trials, as root.
