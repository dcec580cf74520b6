# What the bug fixes cost in speed and availability

**[Against 0.3.0](#all-of-040-0ef8aa4-against-b367377), release 0.4.0 forwards about 15% faster on one host, and within 5% either way on four and eight.** It includes speed work from before the fixes, which hides their cost.
What they cost most is [availability](#availability): commands wait, or exit 5, where 0.3.0 guessed.

**Keeping [light uplinks' queues](../bugs/times-fixed-at-joining.md#a-light-synthetic-uplink-forgot-its-queue-at-each-handover) makes Halyard take 12% longer on eight hosts, and about 7% on four.** On one host, all the fixes
from 2d2eab0 to f9b76b5 together cost nothing that these runs can show. For [twelve later fixes](#twelve-later-fixes-86324e5-against-f6615d8), a cost of about 10% offline is neither shown nor ruled out.

**Method.** The next two sections hold three comparisons, each on a fresh 32-core AMD EPYC guest (family 25) that ran nothing else, on shared hardware. Both commits were built by `scripts/build`, and took
turns, old first, for five rounds with no warm-up. Each cell is the median and range, and no run is left out. Compare only within a row.
From `summary.json`, **wall** is `wall_s`, **forwarding** is that less `startup_s`, and **CPU** is the sum of the hosts' `cpu_s`, which includes start-up and polling.

## Light uplinks: 3153e06 against its parent

```sh
skein run examples/halyard/halyard.toml --offline --cores 0-31 --hosts N --scale 2.5 --set duration=3s --out result
```

Each run is 1,499 M hops. All hosts share the one machine. Each commit gave one digest on 1, 4 and 8 hosts.

| hosts | figure | 27708c1 | 3153e06 | change |
|---|---|---|---|---|
| 1 | forwarding, s | 1.84 (1.81 to 1.85) | 1.76 (1.73 to 1.84) | -4.4% |
| | wall, s | 2.60 (2.55 to 2.63) | 2.56 (2.50 to 2.59) | -1.5% |
| | CPU, s | 57.3 (56.6 to 57.6) | 54.9 (53.9 to 57.3) | -4.2% |
| 4 | forwarding, s | 2.65 (2.62 to 2.76) | 2.83 (2.68 to 3.21) | +7.0% |
| | wall, s | 4.17 (4.09 to 5.27) | 4.29 (4.12 to 4.74) | +2.9% |
| | CPU, s | 91.1 (89.8 to 98.4) | 96.2 (92.0 to 106.6) | +5.6% |
| 8 | forwarding, s | 3.65 (3.37 to 3.92) | 4.07 (3.90 to 4.60) | +11.8% |
| | wall, s | 5.39 (5.07 to 6.17) | 5.90 (5.63 to 6.45) | +9.5% |
| | CPU, s | 111.8 (105.0 to 118.1) | 123.6 (118.6 to 135.4) | +10.6% |

On four and eight hosts, forwarding took longer in every round: by 2 to 22% on four, and 7 to 21% on eight. On four the ranges overlap, so the size is rough.
One host was a little quicker; the cause was not looked for. Every host repeats the added work, so expect its share to grow with the hosts. Separate machines, more than eight hosts
and real time were not measured.

### What `skein check` says

`skein check --json` followed the runs of each round, with the same scenario, cores, hosts, scale and duration. It timed the engine each time, which it does on one host.

| hosts | all `forwarding_cores`: 27708c1 | 3153e06 | `most_scale`: 27708c1 | 3153e06 |
|---|---|---|---|---|
| 1 | 17.2 (16.3 to 18.6) | 17.4 (16.7 to 18.1) | 3.0 (2.8 to 3.2) | 3.0 (2.9 to 3.1) |
| 4 | 22.0 (20.2 to 22.2) | 21.2 (20.6 to 22.1) | 1.6 (1.6 to 1.8) | 1.7 (1.6 to 1.7) |
| 8 | 22.4 (20.6 to 23.5) | 22.6 (22.0 to 23.7) | 1.4 (1.3 to 1.5) | 1.4 (1.3 to 1.4) |

Its answer did not follow the runs. The [cost model](../cost-model.md) was not refitted: it charges a birth only to the host where the packet enters, and has no term for the others' drawing it.
**So `check` now overstates what several hosts carry, beside its earlier accuracy, by about 7% on four and 12% on eight.** Its margin takes that up offline: eight hosts kept pace with
scale 1.8 (2.5 x 3 s over the forwarding time), down from 2.1, where it names 1.4. Whether a real-time run at its `most_scale` is still `valid` was not tried.
A refit needs a cost on every host for each packet that any terminal sends.

## The other fixes: 1593091 and f9b76b5 against 2d2eab0

These have [gateways' counters](../bugs/the-common-case.md#a-gateway-did-not-count-the-packets-that-came-down-to-it), [bursts' tokens](../bugs/one-moment-for-the-run.md#a-bucket-with-a-burst-carried-many-times-its-traced-rate), [the ring's filter](../bugs/the-common-case.md#an-applications-own-interface-made-its-host-write-out-of-bounds),
[a sending socket for each endpoint](../bugs/waiting-behind-others.md#one-endpoints-tc-queue-made-others-lose-packets), [a try block round a task's turn](../bugs/no-bound.md#a-host-that-could-not-start-a-thread-aborted) and the changes to cells' keepers.
They were measured together, with 3153e06 and every other commit between, so its gain on one host could hide a loss of a few percent. f9b76b5 is the later, and also
[keeps a bucket's past steps](../bugs/one-moment-for-the-run.md#a-large-burst-under-a-fine-trace-made-a-run-fall-behind). These scenarios have only the satellites' default burst, no trace and no lost host, so a burst under a trace and a cell's move were not timed.

### Offline, on one host

```sh
bench/run offline --cores 0-15 --scenario halyard --scenario busy-cells --scale 2.5 --duration 3
```

| scenario, new commit | figure | 2d2eab0 | new | change |
|---|---|---|---|---|
| Halyard, 1593091 | forwarding, s | 2.91 (2.62 to 2.94) | 2.92 (2.74 to 3.12) | +0.4% |
| | CPU, s | 44.6 (40.2 to 44.9) | 44.8 (41.9 to 47.8) | +0.4% |
| Halyard, f9b76b5 | forwarding, s | 2.96 (2.61 to 3.17) | 2.87 (2.82 to 2.96) | -3.3% |
| | CPU, s | 45.4 (40.0 to 48.5) | 43.8 (43.1 to 45.3) | -3.5% |
| `busy-cells`, 1593091 | forwarding, s | 3.26 (3.15 to 3.50) | 3.38 (3.16 to 3.67) | +3.7% |
| | CPU, s | 49.8 (48.1 to 53.4) | 51.6 (48.2 to 56.0) | +3.6% |

Every new median is within the old range. Runs differ by 11 to 22%, so a cost of under about 5% would not show.

On 2d2eab0 and 1593091, `bench/run` ended with `KeyError: 'rate'` after the run of `busy-cells`, whose figures were read from the saved summary. That is [bench-fails-on-busy-cells](../bugs/figures-beside-the-model.md#benchrun-ended-in-a-traceback-on-a-scenario-with-busy-cells).

### Real packets: one TCP flow for 4 s

```sh
bench/run real-load --cores 0-15 --scenario tcp-1 --scale 2 --scale 6 --duration 4 --seeds 1    # 1593091
bench/run real-load --cores 0-15 --scenario tcp-1 --scale 6 --duration 4 --seeds 3              # f9b76b5
```

`net.core.netdev_max_backlog` was 16384, and `net.core.wmem_max` 4194304.

| link, Gbit/s | commit | Gbit/s carried | late, % | p99 error, µs | `valid` |
|---|---|---|---|---|---|
| 2 | 2d2eab0 | 1.95 in all | 0.007 (0.000 to 0.022) | 94 (71 to 125) | 5 of 5 |
| | 1593091 | 1.95 in all | 0.000 (0.000 to 0.033) | 100 (85 to 110) | 5 of 5 |
| 6 | 2d2eab0 | 5.13 (4.34 to 5.72) | 9.147 (0.083 to 24.770) | 12566 (104 to 19156) | 0 of 5 |
| | 1593091 | 5.16 (3.48 to 5.67) | 0.076 (0.000 to 7.826) | 280 (119 to 7931) | 3 of 5 |
| 6, seeds 1 to 3 | 2d2eab0 | 5.28 (3.21 to 5.80) | 2.244 (0.000 to 15.482) | 2092 (105 to 21905) | 6 of 15 |
| | f9b76b5 | 5.35 (3.41 to 5.77) | 1.990 (0.000 to 28.973) | 1533 (129 to 26669) | 3 of 15 |

At 2 Gbit/s nothing changed. At 6, both versions carry the same, and both are mostly `late` on these guests. The two slowest runs of the first comparison were of the new code, so it was
repeated with three times as many, and there the two slowest were of the old. Lateness favoured the new code once and the old once; in all, 6 of 20 runs of each were `valid`.
One flow has two endpoints, so it does not show what hundreds of sending sockets cost.

## Twelve later fixes: 86324e5 against f6615d8

**Offline, the new medians are 9 to 13% more CPU a hop on one host, and 4% more forwarding time on four. These runs cannot tell that from the guest's slowing down.** One TCP flow carried as much as before.

The fixes on the packets' path are those for [short pauses](../bugs/waiting-behind-others.md#a-short-pause-dropped-real-packets), [raw frames](../bugs/the-common-case.md#hand-made-frames-are-mishandled), [an endpoint's own ingress queue](../bugs/verdicts-and-blame.md#time-in-an-endpoints-own-ingress-queue-counted-as-lateness),
[leaked payloads](../bugs/sides-of-a-partition.md#a-host-leaked-memory-after-one-broken-link), [the memory of a run that is behind](../bugs/no-bound.md#when-link-state-lags-one-real-packet-doubles-a-hosts-memory), [long drains](../bugs/no-bound.md#a-long-drain-is-slow-however-few-its-packets),
[small packets' share](../bugs/cells-guessed-ahead.md#small-packets-lose-their-share-of-a-cell), [a FIFO cell's slow member](../bugs/cells-guessed-ahead.md#a-slow-members-backlog-makes-others-lose-packets-in-an-idle-cell), [traces in a cell](../bugs/cells-guessed-ahead.md#a-cell-judged-a-traced-member-by-its-whole-runs-mean),
[loose pauses](../bugs/waiting-behind-others.md#in-loose-order-a-paused-host-froze-anothers-endpoints), [a killed keeper](../bugs/waiting-behind-others.md#a-rings-keeper-could-block-the-ring-by-its-death) and [a flood's records](../bugs/waiting-behind-others.md#a-flood-lost-records-and-its-packets-were-shown-as-host_lost).
They were measured together, with every other commit between. The method is as above, but with three rounds.

```sh
bench/run real-load --cores 0-15 --scenario tcp-1 --scale 2 --scale 4 --duration 4 --seeds 1
bench/run offline --cores 0-15 --scenario halyard --scenario busy-cells --scale 2.5 --duration 3
skein run examples/halyard/halyard.toml --offline --hosts 4 --scale 2.5 --set duration=3s --out result
```

| offline | figure | f6615d8 | 86324e5 | change |
|---|---|---|---|---|
| Halyard, one host | CPU, ns a hop | 26.9 (26.7 to 31.6) | 29.3 (26.9 to 35.7) | +8.9% |
| | M hops/s | 569 (485 to 573) | 524 (429 to 571) | -7.9% |
| `busy-cells`, one host | CPU, ns a hop | 33.4 (32.7 to 36.9) | 37.7 (32.4 to 39.8) | +12.9% |
| | M hops/s | 457 (413 to 467) | 405 (383 to 472) | -11.5% |
| Halyard, four hosts | forwarding, s | 3.10 (2.82 to 3.32) | 3.22 (2.97 to 3.61) | +3.9% |
| | CPU, s | 92.8 (88.1 to 98.5) | 95.3 (88.8 to 102.5) | +2.7% |

The guest's CPUs waited longer for the hardware in each run than in the one before (0.07, 0.11, 0.59, 1.51, 1.89 and 6.61 s), and the new commit always ran second.
In the first and quietest round, its CPU a hop was the same on Halyard and 3% less on `busy-cells`; in the other two it was 8 to 15% more. The `busy-cells` medians are outside the old range.
On four hosts, forwarding took 4 to 9% longer in every round, but each of the six runs was slower than the one before, whichever the commit. So a cost of these sizes is neither shown nor ruled out.

The second pair of each link below is an earlier comparison, of three rounds on the same kind of guest. Its new side is 6086ba4 with an unfinished meter for blame.

| link, Gbit/s | commit | Gbit/s carried | late, % | p99 error, µs | `valid` |
|---|---|---|---|---|---|
| 2 | f6615d8 | 1.95 in all | 0.001 (0.000 to 0.041) | 110 (99 to 158) | 3 of 3 |
| | 86324e5 | 1.95 (1.95 to 1.96) | 0.000 (0.000 to 0.014) | 121 (118 to 146) | 3 of 3 |
| 2, earlier | f6615d8 | - | 0.000 in all | 120 (91 to 127) | 3 of 3 |
| | 6086ba4 and meter | - | 0.012 (0.000 to 0.045) | 110 (84 to 115) | 3 of 3 |
| 4 | f6615d8 | 3.41 (3.16 to 3.89) | 0.036 (0.000 to 0.048) | 140 (140 to 147) | 3 of 3 |
| | 86324e5 | 3.84 (3.05 to 3.86) | 0.046 (0.002 to 0.375) | 181 (117 to 413) | 2 of 3 |
| 4, earlier | f6615d8 | 3.52 (3.10 to 3.56) | 0.102 (0.007 to 0.328) | - | 1 of 3 |
| | 6086ba4 and meter | 3.86 (3.81 to 3.89) | 0.386 (0.005 to 0.485) | - | 1 of 3 |

At 4 Gbit/s, the new side's medians show more carried and more late packets in both comparisons. 86324e5 had both the slowest run and the only `late` one of its comparison.

**Not measured:** each fix alone; the cases that the fixes are for, such as pauses, broken links, floods and traces in a cell; many endpoints; real time on several hosts; separate machines; and commits after 86324e5.

## Measuring absences: b287ced against d84b045

**[The meter for blame](../bugs/verdicts-and-blame.md#blame-named-the-machine-for-skeins-own-work) costs nothing that these runs can show.** There were four rounds, and this time the new commit ran first in each. Offline, where the meter does not run, the gap is within the runs' spread.

| Halyard | figure | d84b045 | b287ced |
|---|---|---|---|
| Offline, 16 cores, scale 2.5, 3 s | CPU, s | 44.6 (43.0 to 47.4) | 45.9 (43.9 to 47.9) |
| Real time, 16 cores, scale 1, 6 s | mean load | 0.47 (0.46 to 0.47) | 0.46 (0.44 to 0.49) |
| | late releases, % | 0.000 (0.000 to 0.001) | 0.000 in all |
| Real time, 4 cores, scale 0.02, 6 s, twice a round | late releases, % | 0.039 (0.030 to 0.117) | 0.034 (0.024 to 0.051) |

## The first fixes after 0.3.1: 33293b3 against d84b045

**Offline, every new median is within the old range. At 4 Gbit/s, one TCP flow had more late packets at the median, which these runs cannot tell from chance.**
The fixes on the packets' path are those for [a fair cell's waits](../bugs/cells-guessed-ahead.md#a-fair-cell-kept-packets-for-three-times-its-queue-and-gave-a-wrong-backlog), [rules of drops](../bugs/figures-beside-the-model.md#explain-said-that-a-queue-was-full-when-codel-dropped-the-packet), [room before a `down`](../bugs/times-fixed-at-joining.md#a-planned-down-freed-room-in-an-endpoints-queue-before-it-began),
[a queue's losses](../bugs/times-fixed-at-joining.md#a-packet-in-a-routers-queue-was-lost-before-its-link-went-down), [endpoints' buckets](../bugs/figures-beside-the-model.md#bucketscsv-left-out-the-endpoints-own-links), [a stuck writer](../bugs/waiting-behind-others.md#a-record-writer-that-was-stuck-lost-records) and blame.
The commands are those of the twelve later fixes. There were four rounds, and the new commit ran first in each.

| load | figure | d84b045 | 33293b3 |
|---|---|---|---|
| Halyard, offline | CPU, ns a hop | 29.9 (29.1 to 33.2) | 29.9 (29.0 to 32.1) |
| `busy-cells`, offline | CPU, ns a hop | 37.6 (34.3 to 41.2) | 37.5 (35.1 to 40.6) |
| Halyard, offline, four hosts | forwarding, s | 3.34 (3.23 to 3.46) | 3.35 (3.24 to 3.64) |
| | CPU, s | 99.3 (96.0 to 102.7) | 101.9 (96.3 to 107.6) |
| Halyard, real time, scale 1, 6 s | mean load | 0.56 (0.51 to 0.57) | 0.52 (0.49 to 0.57) |
| One flow, 2 Gbit/s | late, % | 0.000 (0.000 to 0.014) | 0.007 (0.000 to 0.019) |
| | `valid` | 4 of 4 | 4 of 4 |
| One flow, 4 Gbit/s | Gbit/s carried | 3.87 (3.83 to 3.89) | 3.88 (3.83 to 3.88) |
| | late, % | 0.29 (0.003 to 0.74) | 0.57 (0.44 to 0.67) |
| | `valid` | 1 of 4 | 0 of 4 |

The new commit had the slowest run on four hosts, and the old one the slowest on one host. `record.buckets`, and real time on several hosts, were not measured.

## The last fixes: 0ef8aa4 against c36997f

**Nothing shows.** The fixes on the packets' path are those for [small packets](../bugs/cells-guessed-ahead.md#a-fair-cell-gave-a-member-with-small-packets-a-fifth-of-its-share) [in a fair cell](../bugs/cells-guessed-ahead.md#among-many-members-a-fair-cell-refused-small-packets-that-were-within-their-share), [the date of a link's drop](../bugs/times-fixed-at-joining.md#a-links-drops-were-dated-before-the-fade-that-caused-them) and [a lost member](../bugs/cells-guessed-ahead.md#packets-for-a-lost-hosts-member-of-a-cell-were-put-down-to-the-cell).
There were five rounds of the offline command above, old first. The old commit had the slowest run of each scenario.

| CPU, ns a hop | c36997f | 0ef8aa4 |
|---|---|---|
| Halyard | 28.1 (26.8 to 29.8) | 28.4 (27.7 to 29.0) |
| `busy-cells` | 34.4 (33.0 to 36.6) | 34.2 (32.5 to 35.0) |

## All of 0.4.0: 0ef8aa4 against b367377

The method is as above, with four rounds, old first. The guest's CPUs waited for the hardware for 101, 7, 2 and 18 s in the old commit's rounds, and for 0, 5, 40 and 6 s in the new one's. Each side's worst round gave most of its worst figures.

```sh
skein run examples/halyard/halyard.toml --offline --cores 0-31 --hosts N --scale 2.5 --set duration=3s --out result
bench/run real-load --cores 0-15 --scenario tcp-1 --scale 2 --scale 4 --duration 4 --seeds 1
bench/run honest-load --cores 0-15 --scale 1 --duration 6 --seeds 1
```

| load | figure | b367377 | 0ef8aa4 | change |
|---|---|---|---|---|
| Halyard, offline, one host | forwarding, s | 2.30 (2.08 to 2.51) | 1.94 (1.83 to 2.84) | -15% |
| | CPU, s | 70.3 (65.0 to 73.8) | 60.0 (57.3 to 77.1) | -15% |
| Four hosts | forwarding, s | 3.30 (3.23 to 3.35) | 3.17 (2.94 to 3.43) | -4% |
| | CPU, s | 108.4 (106.1 to 110.6) | 105.0 (98.6 to 110.8) | -3% |
| Eight hosts | forwarding, s | 4.36 (4.02 to 5.64) | 4.54 (4.23 to 4.86) | +4% |
| | CPU, s | 127.8 (120.1 to 144.7) | 134.2 (125.4 to 140.8) | +5% |
| Halyard, real time, scale 1 | `valid` | 2 of 4 | 3 of 4 | |
| One flow, 2 Gbit/s | late, % | 0.085 (0.006 to 3.7) | 0.030 (0.011 to 0.69) | |
| | `valid` | 2 of 4 | 3 of 4 | |
| One flow, 4 Gbit/s | Gbit/s carried | 3.87 (3.53 to 3.90) | 3.85 (3.50 to 3.89) | |
| | late, % | 0.31 (0.065 to 78) | 0.50 (0.098 to 0.72) | |
| | `valid` | 0 of 4 | 1 of 4 | |

Every pair of ranges overlaps. On eight hosts the new commit was the slower in three rounds of four, which fits [the cost of light uplinks](#light-uplinks-3153e06-against-its-parent).
Cells were not compared, since 0.3.0's gave wrong answers. Separate machines were not measured.

### Availability

The same rounds timed commands on `skein cluster up --hosts 3`, with a scenario of 1 s and no traffic. One host was then paused with SIGSTOP. Every command exited 0.

| command, s | b367377 | 0ef8aa4 |
|---|---|---|
| `cluster up` | 0.08 to 0.10 | 0.10 to 0.13 |
| `run` | 1.73 to 1.84 | 1.79 to 1.84 |
| `fetch` | 0.13 to 0.20 | 0.14 to 0.18 |
| With a paused host: `status`, `runs`, `fetch` and `run` | 2.9, 4.5, 8.6 and 17.1 to 17.2 | the same |
| With a paused host: `cluster down` | 5.0 | 33.1 |

Other costs follow from the rules, and were not timed:

| when | 0.4.0 |
|---|---|
| A client is left with one host | [gives a draft and exits 5](../bugs/sides-of-a-partition.md#a-client-that-was-cut-off-with-one-host-fixed-that-hosts-account-as-the-result), until the others are back or out of the cluster file |
| The side that is up reaches no other store | [reads `not saved`](../bugs/sides-of-a-partition.md#after-a-partition-the-down-sides-result-was-saved) until the network heals |
| A client dies, and two of its run's hosts lose their disks | [saves no result](../bugs/results-from-partial-evidence.md#a-run-that-lost-two-machines-of-three-never-got-a-result). `--revision latest` reads what is left |
| A disk makes no progress for 20 s | [counts it as failed](../bugs/file-systems.md#one-frozen-disk-blocked-events-stops-and-the-save) |
| A machine is off, or a stored run has no result | [exits 5](../bugs/silence-as-an-answer.md#cluster-down-exited-0-though-it-had-stopped-nothing) from [`cluster down`](../bugs/stopping-before-saving.md#cluster-down-passed-over-a-run-that-had-no-result) |
| A running host's data folder is moved or deleted | [needs that host restarted](../bugs/file-systems.md#hosts-whose-folder-had-moved-said-that-there-were-no-runs) |
| A run is under way | takes up to 8 MiB on each disk, and up to an eighth of each mirror's free space for [output](../bugs/output-not-copied.md#a-dead-hosts-application-output-had-one-copy) |
