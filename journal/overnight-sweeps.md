# What repair costs, and a sweep that outlasts its hosts

The promises held under faults, but a night of runs paid far too much for each. `cluster up` had every host read its whole store, in mid-run too. Repair sent 143 MB to restore 43. A client gave up 12 s after it lost its network, a run after three lost hosts, and a host that was added stayed idle.

## Repair

The floor is to read nothing that is sound, and to send each missing byte once. Three hosts in namespaces held six results of 20 MB each. The emptied host's link had 200 Mbit/s, so 120 MB need 4.8 s. These are single runs on a busy machine: the bytes are exact, and the times are not.

| | before | after |
|---|---|---|
| Each host reads at `cluster up` | 120 MB | 17 MB |
| A host that restarts reads before it is ready | 120 MB | 17 MB |
| Sent to restore 120 MB, with `cluster up` | 248 MB in 11.7 s | 122 MB in 8.2 s |
| The same, if all hosts start together | 312 MB in 15.1 s | 121 MB in 7.8 s |

The first two rows are the slice's gain alone, and the last two that of sending once.

### Checking old data

| option | |
|---|---|
| Read everything at a start, and not at `up` | A reboot still costs the whole store. Not built |
| Read only files whose times have changed | Rot changes no time, so it would find only what tests do to files. Not built |
| Read 16 MiB in each idle round, newest first, and begin again after a day. Built, and [overturned](#a-copy-counts-once-it-has-been-read) | A small store is still checked whole at a start. A host that stays up now finds rot, which it never did |

The price is that `cluster up` no longer vouches for the inside of every file of a large store. A host that is never idle checks nothing, and one that restarts often never reaches its oldest files. A hand-over still reads everything, since a host is about to go.

A second reader, also a model, found that too weak: a disk that came back with most of its files damaged would count as a copy for days. So any damage now has the whole store read, and `cluster up --verify` asks for that. Only damage that spares the newest 16 MiB waits for the slow pass.

Reading everything had a second job: it synced the folders of objects whose writer had died just after the rename. That is now a step of its own.

### A copy counts once it has been read

That was still a loss. In 0.5.1 two disks could be lost once `cluster up` had exited 0. Now a host could come back with one bit flipped in its oldest result, and pass. A system test wiped the other two disks at that point, and the saved result was gone. **Wrong guess:** that a slice, an alarm and an option add up to the old promise.

| option | |
|---|---|
| Read everything before taking a run, as 0.5.1 did | After a power cut no host takes a run for as long as its store takes to read. Not built |
| Leave unread copies out of the host's listing | Its peers would make a fourth copy of everything, and none is ever taken back. Not built |
| Keep the list of what has been read on the disk | A disk's worst hours are those in which its host is off. Not built |
| **An object is unread until this process has written or read it, and again once its file changes. `ready` and `cluster up` wait until none is, and runs do not** | It replaces `--verify`, the quick pass, and the slice at each `up` |

Change times had been turned down above, since rot moves none. They are no substitute for reading, but they cost one `stat` each, and catch a `cp` over a live store. A host that restarts by itself with a new cluster file keeps its list, or adding a host to a sweep would have all the others read.

Two local hosts held 600 MB each, in the page cache. The builds took turns three times, at a load of 80.

| `cluster up` | with the slice | now |
|---|---|---|
| Both run: seconds | 0.25, 0.21, 0.22 | 0.27, 0.22, 0.24 |
| One was killed: seconds | 0.26, 0.28, 0.28 | 0.59, 0.74, 0.78 |
| That one reads, in MB | 33 | 651, 634, 684 |
| One that stayed up reads | 17 | 0 |

The floor is the store's size over the disk's speed, once for each start. What is over 600 MB is the object that was being read when `up` asked, which begins again.

**The price,** which [was later found too high](bugs/up-exits-0-over-older-damage.md). If a run takes a host before it has finished, `up` waits for that run's end, and says so. And one thing stays weaker than in 0.5.1: rot on a host that has stayed up waits for the day's pass or a `fetch`, where `up` found it by reading everything. Bringing the cluster down and up still does that.

### Sending once

Both holders gave the object to the empty host, while that host fetched it too.

| option | |
|---|---|
| Only fetch, never give | The host that should hold a copy does not know that one is missing. Not built |
| Only the first holder gives | It may be in a run for an hour. Not built |
| The second sender waits for the first | On a slow link it times out, and makes a fourth copy elsewhere. Not built |
| **The receiver answers that the object is on its way** | A save never gets that answer, so no slow repair holds one up |

### Hosts that are never idle

We had assumed that repair goes on during a sweep. It hardly did. A host looked every 5 s whether it was idle, and a sweep's gaps are far shorter. An emptied host fetched only the objects for which it was next in the run's order. The rest stayed at two copies until the sweep was over, so three lost disks in one night could lose a saved result.

Now a host that is catching up comes first for every missing copy. And a host that has gone 5 minutes without a round asks for a gap. A round after every run would cost a listing of every store each time.

Two first versions were wrong:

- The gap was a host's usual "repairing". After a long run every host wants one at once, and `skein run` would have started on whichever finished first. It now waits 5 s, and takes them all.
- No host in a run was given a third copy. A host that had been cut off, and was still in its side of the run, then held that very result at two copies. An existing test caught it.

## A host that joins

A host reads its file only as it starts, and `up` would not restart a busy one.

| option | |
|---|---|
| Hosts take a new file while they run | Every table of peers would have to change under its readers. Not built |
| `up` waits for each run to end | That may be hours, and the new host idles as long. Not built |
| **A busy host restarts by itself after its run** | The new host takes a run at once |

Meanwhile the old hosts hold the scenario and mirrors of a run whose host they do not know. It would look deserted to them. So a host that is due to restart writes no result unasked, by the rule that an heir already follows. And the sweep takes the newcomer only once every host is off or has heard of it. That danger was found by reading, and no test shows it: the simulator's runs have no mirrors outside them.

## Lost hosts, and a lost network

A run that loses a host is seldom at fault, but one that exhausts memory is, and hosts under systemd come back for more. So losses have their own limit, of 20. If half of all tries lost a host, a limit of 10 would fail one sweep of 100 runs in ten, and 20 fails one in 10,000.

The client's wait is in one place, `OutageWait`, and applies only while no host at all answers. Following a run needed no change: it gives up as before, the wait begins, and a run that turns out to be going on is followed again. Hosts that refuse the connection are known to be off, and are not waited for. The price is that a cluster which loses power is reported after 2 minutes.

## What the simulator catches

Each rule was taken out in turn, and the `sweeps` world played.

| without | seeds that fail |
|---|---|
| The gap | 3 of 80 |
| A returning host coming first | 2 of 80 |
| Sparing hosts in a run | 5 of 80 |
| Asking again after an outage | 5 of 80 |
| Reading everything before a hand-over | 13 of 40 |
| The slow check | 5 of 40 |
| Sending once | 0 of 40, in three forms of the story. We did not find why. A system test counts the bytes |
| A run ending a round | 0 of 40. Its rounds are too short to meet one |

For [unread objects](#a-copy-counts-once-it-has-been-read), a fifth story brings a host back with its oldest object damaged.

| without | seeds that fail, of 60 |
|---|---|
| Reading on after a start's first slice | 25 |
| Knowing what the process has written | 8 |
| Change times | 7 |
| `cluster up` waiting | 4. None while the host came back early in the sweep, with a store of three slices |
| The gap that it then asks for | 1. Likewise none |

At first the world caught neither kind of damage. Its oldest run was launched before any host listened, so the file to be damaged did not exist. Only taking the rules out showed that.

## The closing check

`tests/system/sweep_under_faults.py` makes a sweep on eight hosts in namespaces, and again with a wipe, kill, cut or restart every 20 s. A killed or cut host is away for 10 s. The time that this explains is the calm sweep's, scaled by the number of tries, plus one idle group while a host is away. The target is 1.3 times that.

| group | runs | cores | calm | with faults | faults | tries | over explained |
|---|---|---|---|---|---|---|---|
| 1 | 100 of 4 s | crowded; a real disk | 95 s | 157 s | 6 | 101 | **1.56** |
| 1 | 100 of 4 s | two, crowded | 102 s | 139 s | 5 | 102 | 1.30 |
| 2 | 100, offline | crowded | 43 s | 48 s | 2 | 101 | 1.05 |
| 4 | 100, offline | crowded | 117 s | 171 s | 9 | 104 | 1.20 |
| 1 | 100 of 3 s | 16, set aside | 55 s | 60 s | 3 | 103 | 1.02 |
| 2 | 48 of 2 s | 16, set aside | 59 s | 71 s | 4 | 48 | 1.10 |
| 4 | 16 of 2 s | 16, set aside | 42 s | 65 s | 3 | 18 | 1.13 |

All but the first kept their stores in memory. The machine's load was 100 to 280 on 32 cores, and changed between the two sweeps of a row. In the first four rows every run counted with its digest, and every result fetched whole. The last three were only timed, and had to fit 75 s a sweep.

Four more attempts gave no figure. Without a tolerance, every run was `late`. Two in real time on groups of two and four were stopped, since their hosts poll and starved other work. One of 24 runs on groups of four passed the 75 s.

Once a start had the whole store read again, the script was run with `--offline` on a real disk, on 16 cores at a load of 80 to 140. Every run counted with its digest, and every result fetched whole.

| group | calm | with faults | faults | tries | over explained |
|---|---|---|---|---|---|
| 1 | 12 s | 14 s | 1 | 100 | 1.09 |
| 2 | 35 s | 46 s | 2 | 102 | 1.20 |
| 4 | 142 s | 178 s | 9 | 103 | 1.06 |

So the target is met where it could be measured, but not yet by the whole script on a quiet machine with real disks. What stands in the way there is probably the first row's: an emptied host took 40 s to fetch some 200 small objects from a busy disk. Each has a handshake and three syncs, one after another. Fetching several at once is the next step.
