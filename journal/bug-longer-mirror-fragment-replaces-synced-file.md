# After a power cut, the start of a larger checkpoint replaced the whole old one

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](bug-torn-disk-outvotes-whole-mirror.md) had caused it, and no release had it.

**How it showed.** A file of 8 MB was renamed over a synced one of 200 kB, 0.25 s before a power cut. The disk had the old file, whole. The result had the first 1.5 MB of the new.

**Cause.** A longer mirror won unseen, unless it had been patched.

**Fix.** A longer mirror wins only if it goes on from the disk's file. The two may differ by zeros, and by 256 bytes near the ends, where a recording keeps its lengths.

**Failed tries.** [Two earlier](bug-stale-mirror-replaces-synced-file.md) [fixes](bug-rotated-synced-log-vanishes-after-power-cut.md) each took one kind of longer mirror out of the rule, and kept the rule. It was the rule that was wrong: a length says nothing of which file it is.

**Test.** `test_after_a_power_cut_the_start_of_a_new_file_does_not_replace_the_whole_old_one` in `tests/system/test_stale_mirror.py`. The header that its neighbour rewrites is now 100 bytes, and was 4,096.

**Cost.** More files [come back in an older version](bug-replaced-file-comes-back-after-power-cut.md). A synced file of up to 256 bytes is always taken for a header, so the start of a far larger file can still replace it.
