# Starting and ending thousands of endpoints

**Problem.** 1,500 endpoints with an application each took 7 s to start, and each further one cost more than the last. The aim is 2,000 in 5 s on 16 cores, at a cost that grows no faster than their number.
And 4,000 applications had come to need 24,130 open files, where 0.4.0 ran them under 20,000.

**Method.** `bench/many_starts.py` gives every endpoint one `sleep`. Profiles were taken on two cores of a crowded machine, so their shares are rough. Times are from a quiet guest with 32 AMD EPYC cores, under `taskset -c 0-15`.

## The limit

Nearly all of the work is the kernel's, and much of it is under two locks of the whole machine. A network namespace with its veth takes about 1.6 ms of a core, of which about two thirds is in requests that hold the lock on network settings.
An application's copy of the 190 mounts takes 0.5 to 1 ms under the lock on mount namespaces, and its own dozen mounts take that lock again. So by these estimates 2,000 of each need about 2 s under one lock and up to 2 s under the other, however many cores there are.

## What grew with the square

| cause | share of the profile at 2,000 | now |
|---|---|---|
| Each fork copied all of init's descriptors, up to 16,000, and `exec` closed each | 32% of the sandbox's time, with applications | A short-lived thread takes a table with only the first few, by `close_range`, and forks. Before Linux 5.9 it is a plain fork |
| The kernel shows each new veth to every packet socket of the hub, and there is one for each station | 15%, without applications | The sockets are made last |
| Init asked for ended children after every request, and the kernel then looks at each child | 2% | Only after SIGCHLD |
| After the run, the helper read the hub's whole `/proc/net/dev` every 20 ms | 2.7 s of a core | It asks about the 32 veths that it has just freed |

These still do, and are small at 4,000:

- Init's heap, which each fork copies and each `exec` tears down, holds the parsed description of every station: 2 MB for 1,000.
- The kernel compares a new mount of `/sys` with every other namespace's: 2% of the run at 2,000.
- It looks a namespace's number up in a list, for each message about a veth: 3% of making the stations.
- Each station with an application has its own copy of `/etc/hosts`, which names every endpoint. An overlay on hard links would copy only those that are written. It was not built, since it needs a second path for kernels that refuse overlays.

## Side by side

Up to six stations are made at once, each on a new thread.
At the end four threads free the mount namespaces, and the packet sockets are closed by the helper that stays behind.

| endpoints, applications | | start, s | end, s |
|---|---|---|---|
| 2,000 and 2,000 | Before | 7.85, 7.86, 8.02 | 3.64, 3.76, 3.59 |
| The same | **Now** | 5.62, 6.30, 6.54 | 2.48, 2.66, 2.56 |
| The same | Overlapped | 7.26, 6.17, 6.24 | 2.65, 2.42, 2.42 |
| The same, as `nobody` | Overlapped | 6.57 | 2.29 |
| 4,000 and 3,800 | Overlapped | 13.26 | 4.54 |

The aim of 5 s is missed. Twice as many took about twice as long, in one run, which was `late` because its applications all had one `start`. The end includes about 1 s that a run with ten endpoints has too. The helper then needs 5 s more for 2,000, in the background.

**Overlapped** launches each application as soon as its station is there, so that the two locks can be busy together. It also trims init's heap. It gained nothing, and on two crowded cores 1,000 took 9.1, 23.6 and 21.1 s against 6.6, 7.0 and 6.4.
So it is kept only as commit 2f50775, with its tests. Its runs were on another guest of the same kind.

The steps within one row were not timed apart on the quiet machine, and neither six nor four threads was compared with another number.

**Wrong guesses.** That removing the squares and making stations side by side would be enough: it gained a fifth. And that the two locks are then the limit, in which case overlapping would have helped.

**A profile on 16 quiet cores** shows two phases of 3 s, each with only two or three cores busy. While stations are made, their threads spin on a mutex: 1.2 s of a core in the two `ethtool` requests alone, which take the lock on network settings.
While applications start, `mount` spins for 1.7 s on the lock on mount namespaces, and works for 0.4 s. All the forks take 0.4 s, so they are not the limit.
So each phase does wait for its lock, and why overlapping them gained nothing is unexplained. No further design was built. One run without the mounts in `/etc` took 8.5 s on a noisy guest, which shows no gain.

## Open files

| process | before | now |
|---|---|---|
| Host | 4 an endpoint, 2 an application | 4 and 1 |
| Init | 2 and 6 | 2 and 1 |
| The relay of output | Part of init | 4 an application |

So 4,000 applications on a few endpoints need 16,128, and on 4,000 endpoints 20,128, where they needed 32,128. All ends are told over one socket, and init queues what the host has not read, so a paused host does not hold it up.

| considered for the relay | |
|---|---|
| Open a log only to write to it | On NFS each close would flush, and a log that was renamed would get a second file |
| A thread with a table of its own | ThreadSanitizer takes one number in two tables for one file, and would report races |
| **A process, outside the sandbox** | If it is killed, the run is `degraded` and names the applications whose output may be missing |

Only the last was built.

**Next.** Fewer mounts in `/etc` would shorten both the start and the end. An overlay has one, but writes would no longer reach the machine's files, and links would change the paths that AppArmor sees.

**Tests.** `tests/system/test_many_starts.py`, and `process_ends_test.cc` and `sandbox_test.cc` in `tests/unit/apps/sandbox`.
