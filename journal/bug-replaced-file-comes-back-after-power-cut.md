# After a power cut, a file that had been replaced by a shorter one came back

**Found by** a model's reading of the code.

**How it showed.** An application renamed a new, shorter file over an old one, and both mirrors had the new. With the disk put back to before the renaming, the result had the old file.

**Cause.** A disk's file that was longer than its mirror always won.

**Fix.** The mirror wins if it has seen a version of the disk's time, or a later one, give way. This holds only where the disk's file is longer: [at equal lengths, times tell nothing](bug-stale-mirror-replaces-synced-file.md).

**Test.** `test_after_a_power_cut_a_longer_file_that_was_replaced_does_not_come_back` in `tests/system/test_stale_mirror.py`.
