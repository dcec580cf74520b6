# Checking the promises on separate machines

**Problem.** The tests run all hosts on one machine, where they share a clock, a kernel and a page cache. So the
[promises](../../docs/promises.md) were checked five times on separate machines under faults, with `tools/promises` as the judge.
Exact and loose order were first checked [on one machine](#in-exact-and-loose-order).

| check | machines and load | what it found |
|---|---|---|
| [At light load](#at-light-load) | 5 of 2 cores; 1% of Halyard | A host that woke from a pause kept forwarding |
| [At full load](#at-full-load) | 8 of 8 cores; Halyard | A last hop in the wrong epoch; a loss dated too early; a stream that stopped; slow recovery in a storm |
| [After the engine's rewrite](#after-the-engines-rewrite) | the same | `status` called a lost host `up`, in two ways; one link with two delays; a reordered flow |
| [While planes move](#while-planes-move) | 8 of 8 cores; twice Halyard | No breach. The lockstep test sometimes chooses loose order needlessly |
| [Once more, overloaded](#once-more-overloaded) | the same | A stopped run's result left out a move; a host could abort while draining |

The third check covered this table. The second covered its first six rows, with no emptied or damaged disks, and without the progress line or `links.csv`.

| promise | where it is made | evidence |
|---|---|---|
| Never early; lateness is counted | [promises.md](../../docs/promises.md) | probes' clocks against `packets.csv` |
| Nothing vanishes | the same | each datagram's sender, row and receiver |
| One epoch a hop, in order, and no loops | the same | `epochs.csv`; `hops.csv`, with each last hop against `links.csv` |
| Saved survives; a run cut short is `incomplete` | the same | SHA-256 of `--out` against `fetch`, after emptied disks, damaged disks and a power cut on every host |
| Loss is reported in 3 s, and only real loss | the same | the faults' times against the progress line, `status`, the result and the exit status |
| A run outlives its client's host; nothing needs cleaning up | [cluster.md](../../docs/cluster.md) | runs went back to back |
| A host repairs its store | [cluster.md](../../docs/cluster.md) | its log, and the fetches |
| Setting the system clock changes nothing | [the run clock](../../src/cluster/clock/README.md) | steps of 1 h, -30 s and 20 ms on three hosts, in a run that stayed `valid` |
| Detours deliver once; early booking keeps a flow's order and account | the same | receipts; successive packets with one path and the same epochs; each packet's hops summed to the nanosecond |

## At light load

**Method.** Five hosts and a client, each a virtual machine with 2 AMD EPYC cores, 1 ms or more apart over a tunnelled network.
A power cut killed a machine's programs and dropped its unsynced writes below the file system. The load was one shell of 1,584
satellites, 20,000 terminals and 200,000 packets/s (5 M hops/s), with a probe on every host at 60 datagrams/s. `tools/promises`
judged every run. Each fault was noted from the client 0.4 to 1.2 s after it began, so the 3 s limit for `status` is held
more tightly by the tests on one machine.

### Chosen faults, at f557ef9

Each fault was followed by a fresh run with no cleaning up, and none of those lost a host or broke a promise.

| fault | outcome |
|---|---|
| none | `late`: 0.40% of releases and 1.45% of real packets. No run on these machines was `valid` |
| power cut on the client's host | `degraded`; down 0.3 s after its last recorded packet; the client moved on |
| power cut on two hosts, 0.4 s apart, in a handover storm | `degraded`, 3 copies |
| power cut on all, just after "saved" | the same bytes afterwards |
| power cut on all, in mid-run | `incomplete`, with the scenario and 1,215 rows |
| partition, 2 against 3 | both down 2.0 s after their last recorded packet |
| one-way cut between two | both ends down; 3 copies |
| 30 ms of delay, 10 ms of jitter and 2% loss from one host | `late`; nothing lost, nothing early. A run begun under it had a clock bound of 17 to 20 ms, and every real packet late |
| pause of 300 ms | `late`, worst by 316 ms; nothing lost |
| pause of 10 s | down after 2.0 s. **Breach:** see below |
| system clocks stepped by +1 h, -1 h and -0.3 s, and one six times by 5 to 500 ms | nothing lost; `sent_ns` stayed within 118 us of the probes' monotonic clocks (78 us with no steps). The clocks stayed wrong for all that follows |
| each host in turn with an old disk, an empty disk, and a bit flipped in every file | 29 fetches meanwhile gave the same bytes, and a removed run stayed removed. Six earlier results were also unchanged |
| three of five disks filled in mid-run | `not saved`, 2 copies, exit status 5; 3 copies once there was room |

**The breach.** On waking, the host gave nothing to its applications, so the checker passed it. But the summary's worst release
was 9,947 ms late, and `seconds.csv` had about 100,000 late releases for that host: its workers ran on until another thread noticed
the pause. The checker now looks at that figure, which then failed three tests on one machine too. Fixed in a1a6ed0.

### Random faults, at f557ef9

Runs of 5 s went back to back for 230 s, through 22 faults drawn at random: 8 power cuts (one on all hosts), 7 partitions,
3 one-way cuts and 4 pauses. Of 35 runs, 6 were refused at the start for want of a host, 12 were `late`, 16 `degraded` and
1 `incomplete`. All 29 kept the first four promises and gave the same bytes at the end. The faults' times were not put in the
records, so the fifth was not judged here.

In 7 of them one host was cut off and came back before the merge. The result then has all five `down`, since the loner had lost
everyone. `lost_by` tells them apart.

### Again, at f418dec

A pause of 10 s (worst release 109 ms late), two hosts cut off and powered down together, 20 ms of one-way delay, and a power cut
on all just after "saved", with fresh runs between: no breach in 7 runs.

In all: 62 results, 89,445 rows, and 72,373 datagrams timed between machines, none found early.

## At full load

**Why.** The first check ran at 1% of Halyard's load, and did not judge
the fifth promise under random faults.

**Method.** Eight hosts, each a virtual machine with 8 cores on a tunnelled network, and a ninth for the client. Halyard ran at
`--scale 1` (19.5 M packets/s) with `--cores 0-5`, for 8 to 20 s, with its applications and a probe on every host at 105
datagrams/s. About half the runs had `record.hops`, with no download and the calls at a tenth of their rate. Half of those were
storms, with a slot every 0.5 s. The client asked for `status` every 0.4 s. A power cut dropped unsynced writes below the file system.

Faults were timed by a separate process on each machine, which logged the time and whom it had heard from every 50 ms, and was
paused, killed and cut off with its host. So `tools/promises` could hold every random fault to the 3 s limit.

### Outcome

| commit | faults | results | rows | datagrams timed | breaches |
|---|---|---|---|---|---|
| 992c3b7 | none; a kill; short pauses, also in a storm | 4 | 1,305,146 | 44,387 | 1 run |
| 2146740 | 10 at random; many pauses of 0.2 to 0.5 s | 14 | 2,911,032 | 120,303 | none |
| f2e7954 | a kill; power cuts on one, on all in mid-run and on all just after "saved"; pauses of 1 and 5 s in a storm; 3 against 5; a one-way cut; 29 at random | 21 | 3,207,289 | 163,394 | none, but 2 wrong times |
| 7b4a4f1 | a partition and then a power cut; 16 at random; a power cut on all | 8 | 1,446,706 | 68,358 | none |

The random faults were kills, power cuts, pauses of 0.25 to 6 s, partitions, one-way cuts, and 20 ms of delay with 1 or 2% loss.
Five more runs were refused, since a fault met their start. No run was `valid`: without a fault, 0.2 to 2.6% of releases were late.

- **A last hop in the wrong epoch.** In a storm, a straggler's last hop was recorded in its own epoch, in which its endpoint had another
  satellite. The checker saw 2,944 breaches in that run. 4adba4a had already fixed it, and no later storm had one.
- **A loss dated too early.** A host that was cut off lost everyone. When another failed 6 s later, the result had that one down from the
  first fault. The checker passed it, as it only asks for no later than 3 s; the printed times showed it. Fixed in 7b4a4f1.
- **The same bytes need the same merge.** After that fix, those two runs came back with other bytes, since `fetch` merges the saved parts
  anew. In the one compared, `summary.json` and `report.html` had changed and the tables had not. This is now a stated limit.
- **Slow recovery in a storm.** Three times the busiest host was paused for 0.2 to 1.2 s. Once it took 9 s to catch up, once it was 2.5 s behind
  at the end, and once the run stopped as `behind`. All three were `late`, and lost nothing. Not fixed.
- **One stall is unexplained.** At 992c3b7, after a pause of 0.3 s, 170,000 synthetic packets a second stopped on their way to that host, until traffic
  ended 17 s later. All were then forwarded and counted late. The guess was a TCP window stuck below one 60 kB segment, but 384 plain
  connections paused in the same way all resumed. It did not come back in dozens of pauses on later commits, so nothing was changed.
  The guess was right after all: see [a-stream-that-stopped.md](../a-stream-that-stopped.md).

### One host of eight killed

Runs of 20 s, with the kill at 10.6 s. Each figure is the mean late share of seconds 2 to 9, then of seconds 12 to 19.

| commit, host | survivors' releases | real packets that were delivered |
|---|---|---|
| 992c3b7, h3 | 2.2%, 0.7% | 7.1%, 4.1% |
| f2e7954, h5 | 1.3%, 0.4% | 10.3%, 8.2% |
| f2e7954, h0, with `record.hops` | 0.33%, 0.26% | 9.1%, 9.8%, of those that avoided it |

Paths that avoid the dead host are about as late as before, and the survivors have less to do. "On time" could not be shown, since these
runs were `late` before the kill too.

### The four replaced tests

Each is under "Where the tests were wrong" in [checking-from-outside.md](../checking-from-outside.md), except the last. In all four the test was
wrong and the system right, but two replacements were weaker than they looked.

| test | as strict? |
|---|---|
| Stragglers' epochs | No. `out_of_order` includes synthetic packets, so under load it bounded nothing, and it was skipped after a loss. Now no packet may be delivered before an epoch that it used began |
| The cut at "saved" | No. If the download failed, no bytes were compared. Now the fetches must agree with each other |
| Notices to 0.1 ms | Yes. Handovers are 500 ms apart there, and the wall clock cannot be read twice to the same nanosecond |
| No `no_link` drops needed in the overloaded digest | Yes. That case has no outage, loss or event. The other case needs over 1,000, up from 100 |

## After the engine's rewrite

**Why.** The engine, and what passes between hosts, had changed since the check at full load. Newest were
early booking, which acts only between separate machines, and the rules that start a
detour.

**Method.** The same kind of machines as at full load. Halyard ran at
`--scale 1` with `--cores 0-4` for 16 s, with its applications and a probe on every host at 210 datagrams/s. Half the runs had
`record.hops`, with probes at half that rate, calls at a tenth of theirs, and a UDP flow of 1,900 packets/s in place of the download.
Nearly half were storms, with a slot every 0.5 s. The client asked for `status` every 0.25 s until `run` exited. Answers that no run
was going were kept from `tools/promises`, and had only to come outside the run. A power cut dropped unsynced writes below the file system.

Faults were timed as in the earlier check, by a separate process on each machine. A host that died was started again 2 to 6 s later, and nothing
was cleaned up between runs. No failing case was run again on the same code.

### Outcome

| commit | faults | results | rows | datagrams timed | breaches |
|---|---|---|---|---|---|
| 4c4b3a9 | named | 29 | 4.8 M | | 2 |
| b17a412 | named | 22 | 4,334,706 | 332,882 | none |
| b17a412 | 67 at random, in 13 minutes | 35 | 8,738,992 | 573,037 | none |
| b17a412 | none, but bursts into one endpoint, or events on a last satellite | 3 | 508,328 | 38,063 | a flow reordered |
| 1cb43b8 | the same events, twice; the bursts; in storms, a kill, a pause, and loss with delay | 6 | 500,981 | 72,340 | none |
| cfc9c81 | none; one run had the events and one the bursts | 3 | 754,178 | 50,879 | none |
| cfc9c81 | named | 5 | 247,490 | 56,611 | none |
| cfc9c81 | 50 at random, in 10 minutes | 26 | 5,914,812 | 356,842 | `status` had a lost host `up`, in 2 runs |
| 0e94692 | none in one run; in five, a pause as the run ends | 6 | 2,103,498 | 119,021 | none |
| 0e94692 | 26 at random, in 5 minutes | 13 | 2,138,662 | 149,812 | none |

The first row is an earlier round, whose raw evidence was not kept. No breach is open. The rounds on [cfc9c81](#the-round-on-cfc9c81) and [0e94692](#the-round-on-0e94692) had other faults than these:

- **Named:** a kill, also of the client's host, of two at once and in a storm; pauses of 0.3 and 10 s; 3 against 5; a one-way cut; a cut of 0.8 s;
  20 ms of delay with 2% loss; a cap of 100 Mbit/s; the stepped clocks; a power cut on one host, on all in mid-run, and on all within 0.5 s of "saved";
  an empty disk; a bit flipped in every file.
- **At random:** kills, power cuts, pauses of 0.4 to 5 s, partitions, one-way cuts, loss of 2 or 5% with delay, caps, and empty and damaged disks.
  Nine more runs were refused, since a host was away at their start.

On b17a412, 24.5 M hops were checked, and 82 fetches all succeeded, with the saved bytes wherever `run` had said "saved". Of 29 losses that were timed,
the slowest took 2.06 s to reach the progress line and 2.20 s to reach `status`. No host exited unless it was killed.

### Findings

- **`status` called a lost host `up` while the run was being saved.** Found on 4c4b3a9, and fixed in c83ad98. On b17a412, 101 answers asked for after
  a run's `duration` had a host down, and none had a lost host up.
- **One link had two delays in an epoch,** since `hops.csv` counted a relay's `gateway.delay` in the link's. Found on 4c4b3a9, and fixed in 58f6db9.
  On b17a412 it did not occur in 2.4 M relays.
- **Early booking reordered a flow.** After an event on its last satellite, one packet had no lead and the next had all of it. Also, a packet of another
  flow could switch off the guard against overtaking. Both were found by reading, and shown in unit tests. With 43 such events in a run, 14 of 23,747
  pairs were swapped, by up to 15 ms; f846730, which has no early booking, swapped none. No packet was released before its `due_ns`.
  Fixed in 1cb43b8, where two runs swapped none of 47,464. Without events, none of a million pairs was swapped before the fix either.
- **`hops.csv` can leave out a few microseconds.** A link never reorders, so when a new epoch shortens it, a packet can be held behind the one before.
  Between routers that hold is in the packet's `wait_ns` but in no hop's columns. It affected 10 of 2.2 M paths, by up to 9 us, each in an epoch's first
  15 us. None was at a last satellite. Fixed in 3cbf064.
- **Stragglers are overtaken.** On b17a412, 1,060 packets were released after a later one of their flow that was also due later. Every one was counted late.
- **A thin link does not stop a run.** Under a cap of 100 Mbit/s for 6 s, a hop was 10.6 s late. The limit of 5 s is on a host's own progress.
- **A run waits for repair.** One started 36 s after it was asked for, and printed nothing meanwhile. Two hosts were restoring 921 objects, through a partition.
  Since cfc9c81 the client names the host after 2 s.

### The replaced test

`CopyNothingWhenMostOfAHostsConnectionsStall` held a rule that d948135 removed on purpose. What replaces it is weaker: the old test allowed no copies,
and `CopyOnlyAShareOfWhatIsPostedWhenStallsGoOn` allows 33 MiB and a quarter of what is posted. It also tries only one stalled peer, and only the trigger
for batches. The other changes to tests since 8e943be are additions, except that the test of random stalls now shares its 20 seeds between the two triggers.

The harm that the old rule guarded against did not appear. With every connection stalled, the budget bounded the copies under both triggers, though a detour's
first copies could overshoot it. 9ca8bf5 fixed that, and added a test with every connection stalled. With one host
capped at 100 Mbit/s for 4 s, in alternating runs:

| commit | releases late | real packets late | the worst hop |
|---|---|---|---|
| f846730 | 29, 41, 30% | 38, 46, 35% | 9.9, 15.2, 10.1 s |
| b17a412 | 10, 14, 14% | 10, 14, 14% | 5.6, 5.8, 5.5 s |

### The round on cfc9c81

The method was the same, on fresh machines and with new seeds. No case was run twice.

- **Named:** a kill under `on_host_loss = "stop"`; a killed client; a disk filled in mid-run; and twice a power cut on every host, within 0.2 and 0.9 s of "saved".
  The second of those runs was asked for while a host restored an empty disk.
- **At random:** 6 kills, 3 more with an emptied disk, 5 power cuts, 19 pauses of 0.4 to 5 s, 9 partitions, 3 one-way cuts, and 5 spells of loss with delay.
  The runs took turns at hops, storms, events and bursts. Five more did not start, since a host was away.

| promise or fix | evidence | outcome |
|---|---|---|
| Never early | 464,332 datagrams timed | held |
| Nothing vanishes | 581,086 datagrams sent; 6,916,480 rows | held |
| One epoch a hop | 34 results; 22.1 M hops in 21 of them | held |
| Saved survives | 41 fetches, each after a power cut on every host | held: all gave the same bytes |
| Loss is reported | 27 losses timed, at worst 2.08 s to the progress line and 2.24 s to `status`; 2,600 `status` calls | **breached** by 32 answers in 2 runs |
| Hops join up (3cbf064) | 1,365,945 whole paths, with 1,831,304 relays | all exact to the nanosecond |
| A flow keeps its order (1cb43b8) | 243,420 pairs with no fault in the run, 53,229 of them under events | none swapped |
| The wait for repair (cfc9c81) | one run | the client named the host, and the run started 7 s later |

**`status` could still call a lost host `up`. Fixed in 0e94692.** A host was paused for 5 s, from 14.6 s of a 16 s run, and in another run from 15.5 s. The others lost it and finished.
When it woke it was the only host still in the run, and it had no summary. `status` then printed `"running": true` with every host `up`, in one run including a host that had been
lost 12 s before. Calls made while it slept waited for it, for up to 2.8 s, and gave that answer too. The progress line, the result and the exit status were right.

**Under faults, 17 of the other 705,779 pairs were swapped,** in two runs, both with a pause of 1.5 s. Thirteen were 33 ms to 1.2 s late, as stragglers may be, and three were swapped before the last satellite.
One pair was swapped at its last satellite, by 35 us, and released only 0.27 ms after it was due. That satellite's host ran 15% of its hops out of order in that second, so this was
probably a straggler too, but `hops.csv` does not mark them.

**Plain Halyard** ran first, with no faults and no probes: `--scale 1 --cores 0-4`, 60 s, once for each seed. The network is tunnelled, and these machines' speed varies.

| seed | releases late | real packets late | the worst hop | verdict |
|---|---|---|---|---|
| 1 | 0.013% | 0.038% | 23 ms | `valid` |
| 2 | 0.009% | 0.026% | 30 ms | `valid` |
| 3 | 0.007% | 0.051% | 20 ms | `valid` |

**The tests** changed by 1cb43b8 and the three fixes keep every earlier assertion, and add others. The message about repair has no test.

### The round on 0e94692

A shorter round, with the same method, fresh machines and a new seed. No case was run twice.

- **Named:** in five runs, a pause of 5 s that began between 14.7 and 15.6 s. In two of them another host had been killed at about 3 s, and in one, two hosts paused.
  `status` was asked for until at least 2 s after the last host woke, even if `run` had exited.
- **At random:** 1 kill, 3 more with an emptied disk, 16 pauses of 0.4 to 5 s, 2 partitions, 3 one-way cuts, and 1 spell of loss with delay.
  Five more runs did not start, since a host was away.

| promise or fix | evidence | outcome |
|---|---|---|
| Never early | 268,833 datagrams timed | held |
| Nothing vanishes | 343,524 datagrams sent; 4,242,160 rows | held |
| One epoch a hop | 19 results; 9.9 M hops in 11 of them | held |
| Saved survives | 19 fetches, after a power cut on every host | held: all gave the same bytes |
| Loss is reported | 15 losses timed, at worst 2.08 s to the progress line and 2.18 s to `status`; 1,449 answers about a run | held |
| A host that wakes late does not revive the run (0e94692) | in the named runs, 38 calls that waited for it and 68 made after it woke | all said `"running": false` |
| Hops join up; a flow keeps its order | 656,185 whole paths; 440,605 pairs | all exact; none swapped |

None of these is a breach:

- **`status` can step back as a run ends.** In three named runs, an answer had a paused host `up` just after an earlier one had it `down`. Each held a summary 0.6 s old,
  and the last came 2.59 s after the pause began. By reading, the client waits that long for the silent host, and keeps its first summary if the chosen host has finished meanwhile.
- **After a partition, `status` can change sides.** At the end of one run, two answers came from the smaller side, with the other five hosts `down`.
- **With no run, a host that was lost is `up` if it answers,** as [commands.md](../../docs/commands.md) says. That can be seconds before `run` exits.
- **One of the two runs with no fault was `late`:** 0.108% of its real packets, against a limit of 0.1%. It had hops and events.

The fix adds one test and changes no other.

### Not checked

- One-way times between machines. Only the sum of a trip and one back is known not to be early.
- How far early booking's waits are from exact order, and races in it, other than by reading.
- On cfc9c81: the detours' budget and the unit tests, other than by reading; damaged disks, stepped clocks, and a power cut on every host in mid-run.
- On 0e94692: the same, and a power cut on one host in mid-run, a full disk and a killed client. The named runs were not also tried on cfc9c81.
- An old disk, fewer than eight hosts, an MTU of 1,500, and faults in runs of over 16 s.

## In exact and loose order

**Method.** On af8bd7e and 3fd4b4a, by a tester who had written none of the code. Four to six hosts on one busy machine, each in a network namespace,
and in half of the trials a time namespace. Disks were ext4 images, and a power cut kept only what the image held. The load was 400 satellites and 19,000 synthetic
packets a second, with full queues, handovers, outages and loss. Probes sent numbered datagrams between every host's endpoints, while a second client ran `exec`, `runs` and `fetch`.

There were 95 runs, 59 exact and 36 loose: 8 `valid`, 58 `late`, 26 `degraded` and 3 `incomplete`. They met 154 pauses of 5 ms to 3 s, kills of one or two hosts,
cuts both ways, one way and of one pair, power cuts on some or all hosts, and full disks. Another 101 commands of every kind were given while up to five of six hosts were off, cut off, emptied or full.

| promise | evidence | outcome |
|---|---|---|
| Never early; lateness is counted | 225,185 datagrams timed | held. Six arrived over 1.3 ms late, the worst by 3.7 ms, though their release was on time |
| Nothing vanishes | 309,037 datagrams sent | held |
| Bytes arrive as sent, though payloads travel apart | 225,796 datagrams, and 131 MB over TCP | held |
| One epoch a hop | 1.7 M hops; 30,877 epochs applied | held |
| In exact order a stall changes no answer | 44 runs that lost no host, replayed | held: every packet and digest was identical |
| A `valid` run passes its replay | 8 exact; and 3 loose, of 21 more runs on 81b8870 | held. 20 of the first 22 `late` loose runs differed from their replay |
| Saved survives | over 200 fetches during and after faults; 12 power cuts just after `saved` | held: the same bytes, or a refusal |
| Reading writes no result; a removed run stays gone; `last` is the last | the 101 commands, and each host's files after each | held |
| Loss is reported in 3 s, and `status` names the result's hosts | 351 answers compared | held: at worst 2.54 s to the progress line and 2.78 s to `status` |
| A cut or pause of under 1.93 s loses no host | 5 cuts, and every such pause | held |

### Findings

| fault | how it showed |
|---|---|
| A run whose endpoints are pinned with `host` could not be replayed on other hosts | Exit status 2, with advice that a replay cannot take |
| A payload was kept for the rest of the run if the host that dropped its packet had lost the host that held it | 60 MB in 13 s, at 55 Mbit/s, with three pairs cut. `pool.leaked` was 0 |
| A replay judged the first 0.3 s of a silent host's absence | It allowed for 2 s of silence, and a host is given up after 2.3 s. Exact runs read as not identical |
| `fetch` exited 1, not 5, when no host at all answered | After a power cut on every host |

All four were fixed. The check was repeated on 81b8870 (63 runs), on 84373e1 (43 runs), which had three of the fixes, and briefly on cceedd6 (5 runs), where memory
stayed level through 114,464 drops. From 84373e1 each side of a partition routes round the other, so their epochs' digests part. With over three runnable threads a core, one `status`
that was asked 3.05 s after a cut took 1.1 s to give its right answer.

A wrong guess: the first floods set a TTL of 64, and showed no growth. A packet that may expire keeps its payload, so they had tested nothing.

### The replaced tests

Tests of stragglers, arrears, early booking and the stream for real packets went with what they tested. The rest were as strict as before, except these.

| test | what it let through | now |
|---|---|---|
| A light run is `valid` | One run in 20 was enough, on one host, and the late ones were not looked at. 38 of 40 were `valid` with every core busy | Three of 20, on one host and on two. Each late one must equal its replay |
| A paused run equals its replay | A run that stopped as behind was compared only until then, and with no digest, so no case had to finish | A light run must catch up after 1.5 s, and be identical to its end |
| A full queue between hosts refuses | It was deleted with its stream, and the bound on messages had no test | Restored for messages |
| Each hop is one release | The check went with the test of stragglers | Restored in loose order |
| The simulator: a removed run is not served | Any harmed disk excused it, though only an old one can | Only an old one does. Seeds 0 to 2,999 pass |
| `tools/promises` | It let a fault of 1 s lose a host, and knew nothing of slips, `exact`, buckets, `runs`, or `status` blaming the wrong side | 1.8 s, and a planted breach for each |

One allowance stays, and is a limit of skein rather than of its tests: a pause of 1.955 to 2 s can lose a host. Another, for equal halves of a partition, went
once `status` and the result broke that tie by one rule.

No test fills the backlog of synthetic packets for a peer, whose overflow is `emulator`.

## While planes move

**Why.** New since the last check were `usable` and blame, planes that change host, the lockstep test, synced events, and one side after broken links. The checker, a model that had written
none of the code, took what they promise from the manual, and added it to `tools/promises` with a planted breach for each.

**On eight machines.** Guests of 8 cores on a tunnelled network, and a ninth for the client. Halyard ran for 12 s at `--scale 2` with 6 ms of access delay, its applications, and a probe on every host at 210 datagrams/s.
Half the runs had `record.hops`, with no download and a tenth of the calls' packets. The client asked for `status` every 0.4 s and sent an event every 1.7 s. To provoke a move, real-time threads took half of each core of one machine.

There were 18 runs on 2a680ee and 18 on 91c454a, with other seeded draws. They met 8 kills, 4 pauses, 21 cuts (both ways, one way, 3 against 5, and several pairs at once), and 8 power cuts: 4 on one host, 2 on all in mid-run and 2 on all just after "saved".
In 16 runs the fault came within 0.12 s of a move. Four more runs, at scale 1.5, had no fault. Of the 40, 16 were `late`, 22 `degraded` and 2 `incomplete`. No host lost over 0.17 of a core to its hypervisor, but for 0.2 to 0.32 in those four.

**On one machine.** Five hosts in network namespaces, 750,000 packets/s, and 18 seeded cases on each commit. A host was slowed until a move was agreed. A fault of those kinds then came from 0.3 s before the move to 0.02 s after, among five events.
Every host lost power before the fetch.

| promise | on eight machines | on one | outcome |
|---|---|---|---|
| Never early | 627,197 datagrams timed | 144,738 | held |
| Lateness is counted | 624,825; none was over 1.2 ms late with its row on time | within the allowance in each run | held |
| Nothing vanishes | 727,202 datagrams sent; 4,695,254 rows | 179,265 rows | held |
| One epoch a hop | 9.3 M hops; 35,983 epochs applied | 1.8 M hops | held |
| Saved survives | 40 fetches, 36 after a power cut on every host | 36 | held: the saved bytes |
| Loss is reported, and one side is up | 32 losses, at worst 2.62 s to the progress line and 2.73 s to `status`; 1,471 answers | 32 losses | held |
| A satellite has one host, and goes down with it | 39 moves | 32 | held |
| An exact run is its replay, whatever moved | 13 replays | 34 | held: identical |
| An event that is answered is in the log, and one that is refused is not | 214 and 64 | 161 and 19 | held |
| Blame names the host | the slowed one in 6 of 6 `late` runs; the one with stolen time in 4 of 4 | the stalled one in 6 of 6 | held |
| A slow host is left out, and its death then harms nothing | 2 runs | | held |
| `usable` means that applications were on time | no run was `usable` | 4 runs with stalls of 3 to 12 ms behind 20 ms of access delay: 12 of 42,875 probes late, 16 counted. Stalls of 30 and 120 ms gave `late` | held |
| The lockstep test chooses exact order if the hosts keep pace | see below | | **not always** |

### Findings

- **The lockstep test is harsher than the engine.** On quiet machines it said that exact order would fall behind in 4 of 14 tests by `doctor`, and before 1 of 18 runs on 91c454a. It had the hosts over 1 ms behind for 24% of the time in one test, where a run had 4%.
  A default run then takes loose order and is `late`, which is true but needless. The guess was its load: each worker spins for up to 70% of a window, where the run's threads were 37% busy and shared their work.
  Caps of 70, 50 and 35%, in turns, gave loose order in 7, 7 and 6 of 12 tests. But one machine had by then begun to lose 0.25 to 0.95 of a core, so that shows nothing, and the cap stays. Open.
- **Probes that are late but uncounted did not recur.** The checker now looks for them between machines too, by dating a receiver's clock from its own sends. Its allowance fell from 2 + 0.5% to 1 + 0.01%.
- **Twice the checker was wrong.** It took an endpoint's downlink to be booked on its satellite's host; result.md now says where it is. And in 9 runs it flagged `status` for a restarted host that was `up` after the run's end, which the manual allows.
  Earlier checks kept such answers from it. It now excuses them itself, only after the run's `duration`, and the same evidence was judged again.

Not checked: a `usable` run on separate machines, since a probe on every host and a `status` every 0.4 s left 0.17 to 1.2% of real packets late. Nor full or damaged disks, stepped clocks, and lossy networks.

### The replaced tests

| test | as strict? |
|---|---|
| Loose order's rates: 40 stalls for 20 | Yes. Its guard and limits are the same, under more stalls |
| A silent host's replay finds its bystander | Not quite: it no longer silenced the first host. A third case now silences the sender's host, which that one had become |
| The reference model's `why_lost` looks for a gap | Yes. It follows the model's change, and the comparison is still exact |
| Frames are shared between a few threads: scale 3,000 for 1,000 | Yes. The limit tripled too. Neither tests the side that fits |
| The border's tests call `caught_up`; the edge's reads `at_gateways` | Yes. No assertion changed |
| The balancer's rest after a move | Stricter: it is tested from both sides |

## Once more, overloaded

The last check was repeated on bc7e0db by another model that had written none of the code, with the same seeds, limits and load as on 91c454a. **It did not pass:** 3 of the 18 runs on eight machines were flagged.

| | on eight machines | on one |
|---|---|---|
| runs | 18: 5 `late`, 12 `degraded`, 1 `incomplete`. 15 clean | 18, all clean |
| faults | 6 kills, 2 pauses, 9 cuts; power cuts on one host twice, and on all twice | one or two at a move in each |
| datagrams timed; none early | 191,133; 0 of 190,231 late but uncounted | 69,854 |
| rows, hops | 1,394,818 and 3.0 M | 91,465 and 0.9 M |
| fetches after a power cut on all; the same bytes | 18 | 18 |
| hosts down | 25; at worst 2.58 s to the progress line and 2.68 s to `status` | 26 |
| moves listed, events taken | 17, 103 | 15, 80 |
| identical replays | 6 of 6 | 17; one had nothing to judge |

The eight machines did not keep pace this time: 33 to 100% of real packets were late, and 9 runs stopped 5 s behind. So the check reached stopped runs, which the last had not, and says nothing of `usable`.
The host slowed for the lockstep test had recovered by then, so that case was not tested. Stolen time was up to 0.19 of a core in 14 runs, and 0.17 to 0.58 in the last four.

- **Breach: a move after a stop was not listed.** A move that was agreed before a stop still happens while the run drains, but only those before the stop were recorded. So `summary.json` named the wrong host for 14,266 hops in three runs,
  and in two the wrong satellites for a lost host. No packet's fate was affected. Fixed, with `test_a_move_is_listed_though_the_run_was_stopped_before_it`, which fails on bc7e0db.
- **A host could abort while draining.** That test met it in 3 of 29 runs on a very busy machine. Once entry has closed, an edge went by the time that its thread had last read, and a thread that was held up asked for an epoch already given up.
  The loss was reported, as promised. Fixed, with `Lookahead.AnEdgesTurnAtAStaleTimeTakesNothingBack`. The tests' own edge had hidden it by never going back.
- **The checker was wrong once.** It flagged `status` for a restarted host that was `up` after a run had ended early. It now dates a stopped run's end by its last packet, and a planted breach covers the other side.
- **`record.hops` was slow on bc7e0db,** where it also turned on the watch for `buckets.csv`. With 56 pairs, one replay took 39 to 48 s of CPU with it and 13 to 16 s without, on a busy machine.
  All eight runs with it that could finish stopped behind. An index by router, in place of the map, gave the same file and no gain (75 s, once), and was dropped.
  Fixed in 65974bc: the watch has [its own key](../watching-buckets.md), `record.buckets`. Runs without hops were later than on 91c454a too, for a cause not found.
- **A partition inflated the synthetic totals.** Each side offers the traffic of every terminal that it can serve, and the result added both: 786 M packets where the scenario has 469 M. [Fixed](../which-side-is-down.md#traffic-that-both-sides-carry) in 48f7107.

After both fixes, only the three flagged cases were run again on the eight machines, once each. All stopped behind again, two with a move after the stop, and all were clean: 58,354 rows, 1.0 M hops and 17,869 datagrams timed.
The corrected checker still flags the unlisted move in the earlier evidence.

| changed test | as strict? |
|---|---|
| Frames are shared between a few threads; the border's two; the edge's watermark | Yes, as found above. The edge's test no longer sees the mark at satellites, which the lookahead tests and the reference model cover |
| The reference model's cells and PoPs | Yes: the comparison is still exact. But it repeats the engine's estimate for a burst, constants and all, so only the tests of right values check that |
| A sweep's measures expect the loss of all pairs | Stricter: one more exact value, 25 of 126 |
| `check` goes by `doctor`'s note: 4 and 8 ns a hop for 20 and 40 | Narrower. It still fails if the note is ignored, but no longer covers real machines' speeds. There the model now gives a ratio of 2.44, against 2.08 here, and nothing tests it |

## With both fixes

A further model that had written none of the code repeated the 18 runs on eight machines on 2ab9554, once, with the same seeds, limits and load. **It found no breach.** The cases on one machine were not repeated.

| | on eight machines |
|---|---|
| runs | 18, all clean: 5 `late`, 12 `degraded`, 1 `incomplete`. No host exited unasked |
| faults | 6 kills, 2 pauses, 9 cuts, 11 slowed hosts; power cuts on one host twice, and on all twice |
| datagrams timed; none early | 231,895; 0 of 230,387 late but uncounted |
| rows, hops | 1,260,392 and 4.0 M |
| fetches after a power cut on all; the same bytes | 18 |
| hosts down | 25; at worst 2.59 s to the progress line and 2.76 s to `status` |
| moves listed, events taken | 16, 107 |
| identical replays | 5 of 6; one had nothing to judge |

**No run kept pace.** 15 reached their end, 2 stopped 5 s behind (9 did on bc7e0db), and one lost all power. The run with no fault had 3.6% of its real packets late, and the others 36 to 100%.
In each run the worst host lost 0.13 to 0.66 of a core to its hypervisor, against at most 0.17 on 91c454a. That may be the cause, but no comparison on the same machines shows it.
So this says nothing of `usable`, and little of uncounted lateness, since most packets were counted late. No move came after a stop, so only its system test covers that fix here.
The host slowed for the lockstep test was not left out: the run before overran, and the slowing ended 8 s before this one started. Two other hosts were left out.

48f7107 then changed how a partition's totals are merged, so three cases ran once on it: the pause, the broken links and the partition. All were clean and reached their end, with 36,005 datagrams timed and 73 to 100% of real packets late.
The partition's `synthetic.offered` fell from 723 M to 425 M. With broken links it fell from 469 M, the scenario's own figure, to 426 M: it is now a lower bound there too.

These changed tests were judged by reading.

| changed test | as strict? |
|---|---|
| Random moves start at the epoch that is held | Yes, wherever the old helper did not abort: the draws and moves are the same. Elsewhere it drops the earlier moves silently, and nothing asserts that one remains |
| The test of blame runs alone | Yes. Its limits are the same, and it is still listed once. It no longer runs beside other tests' load |
| The buckets' tests set `record.buckets` | Yes, with the same assertions, and one more test that `record.hops` watches none |
| The checker excuses `status` after a stopped run's last packet | Slightly weaker. A false "not running", with a lost host `up`, now passes while a stopped run drains, or from the stop on if it has no real packets. The planted breach covers only the time up to the last packet |

The last was then tightened: the excuse starts only after the last delivery, and a planted breach covers the draining. A stopped run with no real packets was still excused from its stop.
That and the random moves were [made strict later](../tests-for-speed-work.md#two-checks-made-strict-again).
