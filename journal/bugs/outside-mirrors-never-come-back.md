# A mirror whose holder restarts is not made again

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** Both idle neighbours of a run's only host were restarted in turn. That host then lost its disk, and all since the restarts was lost.

**Cause.** Holders are chosen once, and a mirror must be sent from its first byte.

**Fix.** None yet. A new holder needs the part read back from the disk while it grows, and a new `FileTail`. The same check found that a stall of 12 s ended the mirrors too. That is mended: a holder now waits until its mirror is needed.

**Test.** `tests/open_bugs/test_lost_holders.py`. For the stall, `test_a_runs_only_host_keeps_its_mirrors_through_a_long_stall`.
