# One record of over 64 MiB aborted its host

**Found by** a model, in a check of the stated limits.

**How it showed.** `record.loads` with 2.2 million links, or 8 million viewers, ended with "expected that a block is small enough to be read back".

**Cause.** A block is sealed only between records, and `LinkLoads` and `UserSecond` have lists with no bound but the scenario's.

**Fix.** The writer cuts both at 100,000 items. Readers already add up several for one time.

**Test.** `PartWriter.CutsRecordsThatNoBlockCouldHold`.

**Cost.** One more copy of each such list.
