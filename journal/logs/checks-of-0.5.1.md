# Independent checks on the way to 0.5.1

Models that had written none of the code tried the real programs. Three checked 0.5.0: its core under faults, its clients, and the operator's tools. Four more tried to break the fixes. Each find has [its page](../bugs/README.md).

Most of what the last four found came from the fixes themselves. The rules for `skip` and for damaged JSON were each wrong twice: a wider search dropped good rows, and the narrower one that followed kept bad ones. The third forms have had no such check.

## What held

| build | check |
|---|---|
| 0.5.0 | 78 real-time runs on 2 to 8 hosts, with kills, pauses, cuts and restarts: no packet early, doubled or missing outside the declared gaps, and every confirmed change logged |
| 0.5.0 | 281 random steps of an operator and 649 fetches changed no byte |
| 0.5.0 | 126,859 datagrams agreed with their rows, and 70 of sweeps' means and intervals with a separate calculation |
| 8b68839d | 335 random offline scenarios with a controller or the balancer gave one answer across hosts. 114 controllers' orders agreed with tables |
| 7b1f2cff | Halyard's 12,000 satellites at scale 0.01, with 8,040 terminals, background users and the `starlink` preset's queues, on eight hosts of one machine. One host was killed, and the five promises held in both runs |

The machine was busy, so none of this shows that a run keeps time. The later fixes to ssh, new keys, mirrors outside a run and full disks have had no check but their own tests.

## Leads that nobody followed

- After a restart of every host with two of them dead, a result may have one copy for five minutes. A takeover may pass on no tombstones. Both are from reading.
- One damaged tombstone blocked `runs` and `run`. `rm A unknown B` removed A only. Each was seen once.
- Of 80 `exec`s at once on three cores, up to 23 had no answer in time.
- A run on a crowded machine fell 21 s behind, and was not stopped.
- Python's `with` block is silent about a run that is not saved, and `replay()` about one that differs. Both are from reading.

## The second checks

Three more models checked 7c64d223, and two tried to break the fixes that followed. The leads above are settled in [the store's](admitted-store.md), [the faults'](admitted-faults.md), [the edge's](admitted-edge.md) and [the routes'](admitted-routes.md) pages.

| build | what held |
|---|---|
| 7c64d223 | 171 runs with 347 faults, 33 of them on 8 to 10 hosts, had no crash or hang. 652,000 probe packets and 1,804 confirmed events were checked |
| 7c64d223 | About 400 random steps of an operator. 1,138 runs stayed saved through a restore, two lost disks and new machines |
| 7c64d223 | 320 means of sweeps agreed with a separate calculation |
| 7c64d223 | 130 of the 131 scripts that showed 0.5.0's bugs passed. The other is [the cut on crowded cores](../bugs/short-cut-loses-a-host-on-crowded-cores.md) |

Again, most finds in the fixes were caused by them. The repairs of those, and the later fixes to hand-overs and devices, have had no independent check. Nobody followed these leads:

- `buckets.csv` has rows twice after a partition, and loses rows at a move. `nodes.csv` seems to count rerouted packets twice.
- `hops.csv` shows packets leaving a gateway that is down, after a `delay` ends.
- `synthetic.skipped` lacks a lost host's share, and `apps` its unfinished applications. A server's notice was missing after a cut.
- One overloaded run in loose order had 39 `delivered` packets that its probe never got. That is [now fixed](../bugs/late-packets-on-time-in-a-long-drain.md). Three runs differed from their replays after a takeover.
- With `split = "packet"`, users' goodput changed by a factor of 0.5 to 6, and was not compared with Linux again.
- 20,000 overlapping ramps on one satellite take 28 s for a run of 400 s, and 8,000 take 4 s for 160 s.

## The third checks

Three models checked 004af504, and three more tried to break the fixes that followed. Each find has its page.

| build | what held |
|---|---|
| 004af504 | 125 runs with random faults on 3 to 8 hosts had no crash, no early or doubled packet among 561,000, and no lost event |
| 004af504 | 158 rounds of edits and disk faults over real ssh, and 107 runs with power cuts, lost no saved result. Nor did an upgrade from 0.5.0 and back |
| 004af504 | 1,568 means and intervals of sweeps under faults agreed with a separate calculation. 369 variants of input files had no silent misreading |
| 004af504 | 100 random scenarios gave one answer on 1, 2, 3 and 5 hosts. The checker objected to one packet, since it rounds up the end of an outage that keeps its length |
| dce053ab | All 131 scripts that showed 0.5.0's bugs passed |
| bd513e23 | Halyard on eight hosts with one killed was `degraded` and saved, six times. Four of those stopped as behind, on a machine with a load of up to 200 |

Half of the finds in the fixes were caused by them. Five finds had one cause, which remains: [a tombstone names no cluster](../bugs/returning-host-removes-saved-results.md). The repairs have had no independent check. Nobody followed these leads:

- A power cut of every host in a run's first second, with one lost disk, left no result four times.
- With every disk read-only, and sound pieces on different hosts, `fetch` fails.
- New keys with both a moved and a recreated folder, across an interrupted `up`, started hosts empty with status 0.
- After a restore of 1,246 runs, `up` was still copying at 150 s.
- Near one run's end, `status` showed the larger side as down. That has since been [fixed](../bugs/slow-status-has-the-larger-side-down.md).
- A trace's uplink rate of 0 hides the hole that follows in its downlink too.
- Beside a load of over 100, the emulated guest of `test_stock_kernel.py` fell 5 s behind with no traffic: empty windows alone keep its worker over half busy. `test_a_pause_near_the_limit_is_either_late_or_a_loss[2.3]` failed once under load too. [The tests were at fault](../bugs/three-tests-failed-under-outside-load.md).

## The fourth checks

Three models checked e2963478, three more tried to break the fixes that followed, and three checked the repairs of those. Each find has its page. [The store's](admitted-store.md) and [the faults'](admitted-faults.md) pages say what became of the third checks' leads.

| build | what held |
|---|---|
| e2963478 | 77 runs with random faults on 3 to 12 hosts had no crash, no early, missing or doubled packet, and no lost event. Their real traffic was UDP probes |
| e2963478 | 214 rounds of edits and faults over real ssh, 75 of them without root, and 111 of power, disk and client faults. One run, cut at 0.08 s with a disk wiped, had no result |
| e2963478 | `skein path` gave the delay and fate of 19,668 packets. TCP and UDP got through 60 mixes of MTU, `nat` and `attach` |
| 82860e88 | 84 random traced queues did not depend on `duration` or on the hosts. 14 streams on a LAN matched their receivers, but for up to 26 packets at a change |
| 9ccca13c | 24 runs with random faults, half of them with queues of a minute, kept the promises about packets. About 140 offline scenarios with long queues, and 65 with the balancer, gave one answer on one host and on several |

The machine's load was 50 to 380, so none of this shows that a run keeps time. Again, over half of the finds in the fixes were caused by them. Naming the hosts in a tombstone, with the notes of disks, caused twelve, in three rounds. The repairs of the last round had no independent check. Nobody followed these leads:

- One cut link, just after a kill, lost a second host. That did not repeat in three tries. Three cuts of 1.4 to 1.7 s, 0.15 s apart, lost a host once.
- With held outages and a cell, a packet is dropped for its wait after up to 61.4 s, not 60.
- With 10,000 tombstones of 0.5.0, the first `cluster up` takes 27 s, where it took 7.
- 28 of 200 random previews of `check` missed their runs, most with held outages or cells. That was before the last fix to cells.
- The balancer lost 10% in one steady case, where it had lost 8.3%.
- A stale mirror may stand in for a newer one if both files begin with zeros. That is from reading.

## The release's checks

These were made by a model, on 8d685c30 unless a row says otherwise.

| check | outcome |
|---|---|
| `scripts/demo` and `scripts/test`, in a fresh clone | The tests passed. The demo ran and wrote its report, and was `late` under a load of over 100 |
| The Debian package and the wheel, installed outside the checkout | The one ran the demo, and the other read its result |
| Stores that 9bb883b, f811ea2, b367377, d84b045, 47f0170, 17816e80 and f127570a wrote | Each release made a local run, a cluster's run and one with a killed host. All 21 were fetched with the same files and values, but for the report and its checksum |
| The examples of f127570a, under that release's own tests | 74 of 77 tests passed. Two meet the fleet's name in `to`, and one the lost controller in `apps`. The changelog names both changes |
| The 131 scripts that showed 0.5.0's bugs, on 10c1e3aa | 130 passed beside other work. The long cut in loose order stopped as behind there, and passed on an idle machine with 8d685c30. The store's 18 passed again on that too |
| Halyard on eight hosts of an idle machine, with the `starlink` preset's queues and background users, and one host killed | Four runs, at scales 0.01 and 0.05 in both orders, were `degraded` and saved. None stopped, and each kept the five promises |
