# After a power cut, a file that had just been replaced can come back

**Found by** a model's reading of the code.

**How it shows.** An application renames a new, shorter file over an old one, and both mirrors have the new. If the renaming had not reached the disk when it lost power, the result has the old file. An independent check run by a model (its `store-fixes` part) found the same with a rotated log: the result had the 11 lines that the disk had, and not the mirror's 30.

**Cause.** A disk's file wins over a mirror's of the same name that does not go on from it.

**Fix.** [A folder has one source](one-source-for-a-folder.md). The application's is the disk's, with the old file, which is what a power cut may leave of a renaming that was not synced. The mirror's folder, with the new file, lies beside it. The start of a new file no longer replaces a short one.

**Failed try.** The mirror was made to win if it had seen a version of the disk's time give way. That was worse, and was undone: it [put a fragment in a checkpoint's place](bug-mirror-fragment-replaces-synced-checkpoint.md), and [lost a log](bug-rotated-synced-log-vanishes-after-power-cut.md).

**Test.** `test_whatever_a_power_cut_leaves_is_not_mixed_with_a_mirror` in `tests/system/test_stale_mirror.py`. The open bug's test asked for the mirror's file under the disk's name. Nothing tells that case from a mirror that is older than a synced file, so the new test asks for both files, each in its own folder.
