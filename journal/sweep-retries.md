# What a failure costs a sweep

Three faults each lost runs: a client cut off for 7 to 10 s lost 2 of 4, a restarted host 1 of 6, and one full disk among four hosts 9 of 12. The last is the worst, since a host that refuses at once asks for the next run at once.

Telling the faults apart by their exceptions was the old design, and each new fault needed a new case. A sweep cannot in general know whether the run or the hosts are to blame, so `RunQueue` does not ask:

- Any failure sends the run to the back of the queue, for three tries. At the front, two bad runs would keep one host from all the rest.
- A try does not count if its hosts had also failed their last, and others may do better. Without that, a full disk uses up a run's tries while the good hosts are busy.
- Failing hosts rest, from 0.5 to 32 s, but only if others may do better. Otherwise a mistake that fails everywhere would take hours to report.
- A new try first looks for the old one, so a run that went on out of reach is not repeated.

The three cases now lose no run.

## Hosts that are only partly there

Two faults still cost runs in 0.3.0. With one host of a group away for 10 s, runs that needed it used up their tries within seconds: either their endpoints named it, or the one host left could not save a scenario.
And a host that got SIGTERM recorded its own end, so its run read `degraded` where SIGKILL gave `incomplete`, and the sweep kept a row with a part of the duration.

| option for the absent host | |
|---|---|
| Work out which hosts a run needs, and wait for those | It needs a case for names, for copies and for memory, and misses hosts that answer the client but not each other. Not built |
| Treat the group as absent | The run goes to the front, so one bad run and one dead host would block all the rest. Not built |
| **A failure to start costs no try for 3 minutes, given a sign of an outage** | The signs are that fewer of the group answer than once did, or that the cluster has started runs before. A cluster that never worked still fails at once |

A run that started and then failed always counts, or one that kills its host would be tried for ever. The price is that a run which can never start may hold the end of a sweep for 3 minutes.
With a host away for 10 s, five runs of five now finish. The sweep does not watch for the host's return, so it may rest up to 32 s longer than it must.

A run is now cut short if no host is left up, or if `on_host_loss` stopped it. A run that lost one host and went on to its end is still kept, as `degraded`; so is one that fell behind, which another try would not mend.

## Groups from the hosts that are up

Groups were fixed slices of the cluster's file, and a run started on whichever of its group answered. With one of four hosts dead and `--hosts 2`, runs that needed two cores were made on one, fell 5 s behind, and were kept, since they had lost no host.

| option | |
|---|---|
| Keep the slices, and rest one that lacks a host | Two dead hosts in two slices leave two good ones idle. Not built |
| Form a new group for every run | `RunQueue` learns which hosts fail by their job. A full disk would move from job to job, and use up tries. Not built |
| **A job keeps its hosts while all are up, and otherwise pools them with the spares** | A host that is up and fails everything still holds its partners |

A group has two sizes. Demanding the size that it wants would stop every sweep with a named host, which wants the whole cluster, as soon as any host is dead.
The launch counts the hosts again, since one may die after the roll call. Too few costs no try, and the run stays at the front: every run needs as many, so none could go first.

## Hosts that are repairing

A host that had just started answered `status`, and held every other request until its repair was over. So `fetch` hung on the file's first host, and `run` kept its other hosts reserved past their 30 s of patience.
It now refuses those requests at once, and its status says why. A client asks the others, and comes back to it only if none of them served, so no answer rests on fewer hosts than before. The exception is a mistake, such as an unknown id, which needs no second opinion.
`run` waits before it reserves any host. It gives a repair 5 s, or a cluster that has just been switched on would run on whichever host was ready first. A wait for a host that is ending a run could outlast the same 30 s, so the client renews its other claims meanwhile.

With 45 MB to repair at 20 Mbit/s, a run on all three hosts now starts after 58 s, where it failed. `fetch` and `runs` no longer wait for a repair of 60 MB.
One wait is left, and a first version of the test ran into it. `fetch` of a result that has too few copies first sends one to the repairing host: of 20 MB at 1 Mbit/s, it was still sending after 80 s. That copy is what "saved" promises once a third host is up, so it stays.

## Hosts that are up and take no run

A host that was busy, repairing, full or cut off still cost runs their tries. Now a host that cannot take a run is passed over, and waited for if the run needs it.

| option | |
|---|---|
| Have each host report a full disk and its lost peers | Each new fault needs a new field, and a link can fail one way. Not built |
| Read the host's name from the refusal | Over a cut link, each end blames the other. Not built |
| **Go by when the failure came** | Before all hosts have agreed, it is a wait. After that, it counts against every host of the group, and the least doubted form the next |

That takes at most a failed start for each host. With four hosts, runs of three and one host cut from the rest, six runs took 82 s, where none was done in 100 s.
