# After a power cut, a torn file won over its whole mirror

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A host on ext4 lost power while its application printed lines and recorded a WAV file. The mirrors had 461 lines and 3.8 MB. Once the disk was back, the result had 93 lines, 182 zero bytes, and 0.76 MB.

**Cause.** A mirror won only if the disk's file was its beginning. A power cut seldom leaves that: a length reaches the disk before the bytes, which read as zeros, and a rewritten header is an old one.

**Fix.** Mirrors and rescued files carry each file's time. A mirror that is [not outdated](bug-stale-mirror-outvotes-sound-disk.md) wins if the disk's file is shorter, if it differs only by zeros, or if it is as long and under 2 s newer. That last rule [was wrong](bug-stale-mirror-replaces-synced-file.md), and is gone.

**Failed tries.** The fix for stale mirrors kept the test for a beginning, and its tests made a power cut by shortening a file.

**Test.** `test_after_a_power_cut_the_better_of_disk_and_mirror_is_taken` in `tests/system/test_stale_mirror.py`.

**Cost.** One more kind of record. What 0.3.1 stored has no times, and merges as before. Where a mirror lagged and the disk has bytes that it lacks, the disk's file is taken as it is, with any zeros that the cut left.
