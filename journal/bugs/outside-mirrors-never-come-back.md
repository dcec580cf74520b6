# A mirror whose holder restarted was not made again

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** Both idle neighbours of a run's only host were restarted in turn. That host then lost its disk, and all since the restarts was lost. So it was for a holder that was in the run.

**Cause.** Holders were chosen once, and a mirror must be sent from its first byte.

**Fix.** Each host counts its mirrors every second. If it has had too few at two looks, it calls the best other host, which may be the one that has restarted. The part is read back from the disk until the rest is in the spool's memory, and from there the mirror is fed like any other. The output is sent anew.

A new mirror has its own connection and a new number, so it never shares a name with what its holder had before. A holder that has taken no output for 10 s keeps its mirror, but is not counted: a machine that loses power closes no connection.

Feeding a new mirror from the disk for good would be simpler, but it would end just when that disk fails.

**Cost.** Until a new mirror has caught up, it takes twice the part's own rate and 3 MiB/s more of the network. What an earlier mirror had stays on its holder's disk until the run is removed. While a host that is wanted is silent, a run's end may wait 0.5 s for the call to it.

**Test.** `tests/system/test_lost_holders.py`.

The same check found that a stall of 12 s ended the mirrors too. A holder now waits until its mirror is needed: see `test_a_runs_only_host_keeps_its_mirrors_through_a_long_stall`.
