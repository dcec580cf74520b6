# One tombstone that could not be read blocked `runs` and `run`

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** Every command that listed the store failed with the file system's error about one file in `removed/`.

**Cause.** A tombstone was looked for with `stat`, whose error ended the listing.

**Fix.** A tombstone is only a name. If the system cannot examine its file, the folder's list of names decides. A second `rm` of that run succeeds too.

**Test.** `test_a_tombstone_that_cannot_be_read_still_counts_and_blocks_nothing` in `tests/system/test_removals.py`.
