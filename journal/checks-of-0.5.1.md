# Independent checks on the way to 0.5.1

Models that had written none of the code tried the real programs. Three checked 0.5.0: its core under faults, its clients, and the operator's tools. Four more tried to break the fixes. Each find has [its page](bugs/README.md).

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
