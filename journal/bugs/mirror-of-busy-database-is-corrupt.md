# A mirror's copy of a busy database was corrupt

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After a lost disk, an SQLite file failed its integrity check.

**Cause.** Changed pages were sent as they were found, 1 MiB of the file in a turn, and its journal went its own way.

**Fix.** Files that change in place are read until two readings agree, and what differs goes in one block. [Mirrors of one instant](../mirrors-of-one-instant.md) has the options and the limits.

**Cost.** Such a file is read twice for each mirror in each turn in which it has changed. The thread still rests four times as long as it works.

**Test.** `tests/system/test_mirrored_database.py`, `FileTailTest.FilesThatChangeInPlaceAreSentAsOfOneInstant` and `FileTailTest.AJournalWaitsForItsDatabase`.
