# Mirrors were given to full disks, though others had room

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** A one-host run had no mirror on any disk, and lost everything with its own.

**Cause.** A holder took the stream whatever its disk did, and never told the sender.

**Fix.** A host whose disk is full or read-only refuses the call, and [another is called](outside-mirrors-never-come-back.md) within about 0.1 s. One whose disk refuses the records later stops answering the sender, which makes another mirror after 10 s.

At first the sender heard only answers to applications' output, so a host with no applications noticed nothing. It now asks every second.

**Test.** `test_mirrors_pass_over_disks_that_are_full` in `tests/system/test_lost_holders.py`.
