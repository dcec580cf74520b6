# Checking the promises with 0.5.0's features in use

**Problem.** Features and faults were mostly tested one at a time. So a model that wrote none of the code recorded what clients sent and got back, with the features in use together while hosts failed.
It wrote a checker of its own, which is not in the repository and shares no code with `tools/promises`. It found two bugs in 63 trials. After their fixes, 33 trials found nothing.

## The promises

| promise | held against |
|---|---|
| Never early; rows have true times; lateness is counted | Probes' times of sending, and the kernel's of arrival |
| One row for each packet, with its true fate; none duplicated, damaged or misdelivered | Each datagram's sender, row and receiver, with its interface, DSCP and ECN |
| Counts balance, and nothing leaks | The summary, `flows.csv` and the rows |
| One epoch a hop, in order, on the host that has the satellite | `hops.csv`, and `epochs.csv` of every host and of the replay |
| Verdict, `exact` and exit status are honest | The faults and the rows |
| A loss is reported in time, and commands answer in time | `status` twice a second, and the result |
| Short pauses, a stall of all, a slow host or a broken link lose nothing | The result |
| Survivors take over in time, and then lose no packet to the fault | The owners, and the later rows |
| Replays pass | Every row whose `off_ns` is 0; in exact runs also the digest and six tables |
| A confirmed change is logged once, and a refused one is not | The answers of `skein event` and `POST /handover`, and packets sent in a confirmed outage |
| A controller sees true loads, and its answers hold | Its own log, and a route that it bars every other second |
| Notices are recorded | What a server's program got |
| Saved results never change, and removed ones stay removed | SHA-256 of each fetch; `runs` |
| A sweep repeats runs that lost a host | The same sweep offline, with no fault |

## The trials

A trial is a run of 12 s on three to five hosts. Each has a network namespace and a data folder, and all share four cores of a busy machine.
There are 528 satellites, 1,570 terminals and about 30,000 synthetic packets a second, or 160,000 for one fault. Up to 13 probes send numbered datagrams over IPv4 and IPv6, beside iperf3.

Every run has links from a table, a fleet in orbit, an endpoint with three links, devices with and without NAT, a cell, rain, obstructions, steering, and about two live changes a second.
Routes come from files, the balancer or a controller. The seed draws the disciplines, the policy (`capacity` in two of five), the dilation, and whether users back off.

| kind | faults |
|---|---|
| None | A control |
| Death | Under load; the first host; at the run's end; with the client; of all hosts; with a restart in mid-run on an old or empty disk |
| Second loss | During a takeover, a silence, a detour or the relief of a slow host |
| Pause | Past a `host_timeout` of 0.7 s; two short ones that overlap; 6 s under one of 10 s; of all hosts |
| Network | One link, one way or both; a host that nobody hears; two hosts of five; one host in loose order |
| Slowness | Stopped for 80 ms in every 110, or a link of 8 Mbit/s |
| Sweep | A power cut, a pause, and the sweep's own death |

After each run all hosts lose power, and two come back first on old or empty disks. The run is then removed, and one host gets a disk from before that.

| | at e2fc8859 | with the fixes |
|---|---|---|
| Trials | 63 | 33 |
| Datagrams sent; timed at both ends | 998,936; 701,855 | 534,899; 343,075 |
| Rows; those compared with a replay | 1,275,040; 617,979 | 648,925; 268,611 |
| Commands | 4,584 | 2,445 |
| Events confirmed; handovers confirmed | 1,484; 479 | 783; 229 |
| Hosts lost; runs with a takeover; with a move | 57; 37; 5 | 37; 24; 5 |
| Old or empty disks | 186 | 98 |
| Trials in which skein broke a promise | 4 | 0 |

The 33 include the faults and seeds of those four, but no trial's timing repeats, so the unit tests are the proof of the fixes.
In one more of the 63 the checker's own controller gave a bad row, which skein rightly refused. Of ten breaches planted in a sound record, the checker caught all.

## What was found

**Packets for a fleet's address vanished.** One host was cut off, and a second was killed 1.7 s later. Nineteen of its packets had no row, though `unrecorded_after_ns` covered them.
Such a packet's entry was written only once its epoch named the receiver, and epochs wait while hosts agree on a change.

| option | |
|---|---|
| Hold `unrecorded_after_ns` back | Honest, but the rows are still lost |
| Write a second entry later | The merge counts that as a repeat |
| **Write the one entry at once, with no receiver if that is unknown** | Chosen. A row comes from the ending, so only an `unconfirmed` one can lack its `to` |

The test is `EndpointLinks.APacketForAFleetHasItsOneEntryBeforeItsEpochIsBuilt`.

**A replay's `epochs.csv` differed from its run's,** in three trials. Each had a live event on a link in the very epoch of a loss.
An event that was over kept a limiter of its own, equal to the usual one, until a later change forgot it. The digest covers limiters' positions, and the two probably forgot it at different times. No packet depends on those positions.
A limiter that equals the usual one now is the usual one. The test is `Timeline.ForgettingEventsThatAreOverChangesNoEpochsDigest`, in which a move is enough to show it.
**Wrong guesses:** slots' numbers, and a dish's own phase, on which two of the three happened to begin.

## What was not checked

- Separate machines and clocks, real power cuts, full or damaged disks, and Halyard's size or load.
- A `valid` verdict: every run was `late`, `degraded` or `incomplete`. Nor was it judged whether packets are on time within 0.5 s of a report.
- Exact times after a loss, which are not promised. Of survivors' later rows, 98% were the replay's with open-loop traffic, and 66% with users that back off. Only each endpoint's share of deliveries was judged, within 15 points.
- What a lost host's endpoints sent after `unrecorded_after_ns`: 34,201 datagrams had no row in the first revision, as the promise allows. No survivor got any of them.
- That a drop's `detail` or a queue's wait is right. A replay uses the same engine.
- `skein attach`, `exec`, the live view, traces, tracks, PoPs and `on_host_loss = "stop"`.
