# Output was pieced together from a disk and a mirror

After a crash, skein chose between a host's disk and another copy file by file, by length or age. Every such rule had a case in which a stale or partial copy replaced a synced file.

Today [a folder has one source](../one-source-for-a-folder.md): the disk, if it survives. What only a mirror has is [beside it](../../docs/reference.md#output-of-a-lost-host), in `apps/NAME+mirror/`.

## After a power cut, the start of a larger checkpoint replaced the whole old one

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](#after-a-power-cut-a-torn-file-won-over-its-whole-mirror) had caused it, and no release had it.

**How it showed.** A file of 8 MB was renamed over a synced one of 200 kB, 0.25 s before a power cut. The disk had the old file, whole. The result had the first 1.5 MB of the new.

**Cause.** A longer mirror won unseen, unless it had been patched.

**Fix.** A longer mirror wins only if it goes on from the disk's file. The two may differ by zeros, and by 256 bytes near the ends, where a recording keeps its lengths.

**Failed tries.** [Two earlier](#after-a-power-cut-a-half-patched-mirror-replaced-a-synced-database) [fixes](#after-a-power-cut-a-rotated-log-was-in-no-file-of-the-result) each took one kind of longer mirror out of the rule, and kept the rule. It was the rule that was wrong: a length says nothing of which file it is.

**Test.** `test_after_a_power_cut_the_start_of_a_new_file_does_not_replace_the_whole_old_one` in `tests/system/test_stale_mirror.py`. The header that its neighbour rewrites is now 100 bytes, and was 4,096.

**Cost.** More files [come back in an older version](#after-a-power-cut-a-file-that-had-just-been-replaced-can-come-back). A synced file of up to 256 bytes is always taken for a header, so the start of a far larger file can still replace it.

## After a power cut, the start of a new checkpoint replaced the whole old one

**Found by** an independent check run by a model (its `store-fixes` part). [A try at another bug](#after-a-power-cut-a-file-that-had-just-been-replaced-can-come-back) had caused it, and no release had it.

**How it showed.** A machine lost power 0.25 s after a new file of 8 MB was renamed over a synced one. The disk had the old file, whole. The result had the first 0.4 MB of the new.

**Cause.** A shorter mirror won if it had seen the disk's version replaced. But a mirror is also shorter while it is still being sent.

**Fix.** That rule is undone.

**Test.** `test_after_a_power_cut_the_start_of_a_new_file_does_not_replace_the_whole_old_one` in `tests/system/test_stale_mirror.py`.

## A disk from mid-run served other applications' files

**Found by** an independent check run by a model (its `operator` part).

**How it showed** After one host's disk went back to a snapshot, `fetch` gave a scratch file in place of the report, or failed beside two sound copies.

**Cause** The snapshot's `unsaved/` folder was stored as `files-N`, so one name had two contents. A revision took any copy that was long enough.

**Fix** Rescued output is named for its digest, so only the live host writes `files-N` and no name has two contents. Output must have exactly the length that a revision counts. Where an earlier release has already made two contents, the one of that length replaces the other, which is kept in `damaged/`. Among equal lengths most hosts decide, and a tie is refused.

**Test** `test_output_in_the_store.py::test_a_disk_from_mid_run_serves_the_saved_files`, and `AppFiles.*`.

**Failed tries** Sealing rescued output as torn was dropped on paper: a longer snapshot would replace the one that a result names. Digests in revisions would not have covered runs that are saved already.

## After a power cut, a file that had just been replaced can come back

**Found by** a model's reading of the code.

**How it shows.** An application renames a new, shorter file over an old one, and both mirrors have the new. If the renaming had not reached the disk when it lost power, the result has the old file. An independent check run by a model (its `store-fixes` part) found the same with a rotated log: the result had the 11 lines that the disk had, and not the mirror's 30.

**Cause.** A disk's file wins over a mirror's of the same name that does not go on from it.

**Fix.** [A folder has one source](../one-source-for-a-folder.md). The application's is the disk's, with the old file, which is what a power cut may leave of a renaming that was not synced. The mirror's folder, with the new file, lies beside it. The start of a new file no longer replaces a short one.

**Failed try.** The mirror was made to win if it had seen a version of the disk's time give way. That was worse, and was undone: it [put a fragment in a checkpoint's place](#after-a-power-cut-the-start-of-a-new-checkpoint-replaced-the-whole-old-one), and [lost a log](#after-a-power-cut-a-rotated-log-was-in-no-file-of-the-result).

**Test.** `test_whatever_a_power_cut_leaves_is_not_mixed_with_a_mirror` in `tests/system/test_stale_mirror.py`. The open bug's test asked for the mirror's file under the disk's name. Nothing tells that case from a mirror that is older than a synced file, so the new test asks for both files, each in its own folder.

## After a power cut, a rotated log was in no file of the result

**Found by** an independent check run by a model (its `store-fixes` part). [A try at another bug](#after-a-power-cut-a-file-that-had-just-been-replaced-can-come-back) had caused it, and no release had it.

**How it showed.** A machine lost power just after its logs were rotated, and its disk came back from before that. The result took `log` from the mirror and `log.1` from the disk, so it lacked a generation that both had.

**Cause.** Disk or mirror is chosen name by name, and after a renaming one name means two files. Undoing the new rule was not enough: a mirror's `log` that was longer won as well.

**Fix.** Where a mirror has seen a name take part in a renaming, it may only lengthen the disk's file, or fill its holes.

**Test.** `test_after_a_power_cut_that_undoes_a_rotation_no_log_is_lost` in `tests/system/test_stale_mirror.py`.

## A stale mirror of applications' output outvotes a sound disk

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** Mirrors with little room stopped following a host's output. Its application then removed two files and emptied a third, and the host was killed and restarted on its sound disk. `fetch --revision latest` gave all three as the mirrors last had them, with no warning.
By the code, any lag of the mirrors does the same.

**Cause.** `add_mirrored_files` adds each [mirrored file](output-not-copied.md#a-dead-hosts-application-output-had-one-copy) that the rescued folder lacks, or has only the beginning of. It cannot tell a mirror that is older than the disk from a disk that lost its last writes in a power cut.

**Fix.** A host numbers its looks at the folder, and each block of a mirror names its look. Beside the folder the host notes the last look and the machine's boot, and, synced within a second, each look at which a file shrank or went.
The rescued files carry that. On the same boot the kernel has lost nothing, so the disk wins over all that the mirrors had by its last look. After a reboot it wins for the files that were noted, and a mirror still completes the others.

**Failed tries.** Letting the disk always win would lose output after a power cut. Files' times cannot decide, since a power cut can leave a file with a new time and an old length. The boot alone would trust a copy of the disk from mid-run.

**Test.** `tests/system/test_stale_mirror.py`. The case `cut short` of `test_mirrored_output.py` now changes the boot too, as a power cut does. Without that it is an application that shortened its file.

**Cost.** Two small files beside the output, and a sync a second while applications remove or shorten files. Three new kinds of record, which earlier releases skip; what they stored merges as before.
If a machine reboots, a removal in its last 0.1 s, or last second before a power cut, may be undone.

## After a power cut, a half-patched mirror replaced a synced database

**Found by** an independent check run by a model (its `operator` part). [An earlier fix](#after-a-power-cut-a-torn-file-won-over-its-whole-mirror) had caused it, and no release had it.

**How it showed.** An application made 150 synced commits to a SQLite file of 12 MB, and its machine lost power. The disk's file was whole. The result had the mirror's instead, whose total said 150 commits and whose rows held 142.

**Cause.** A mirror won if it was as long as the disk's file and under 2 s older. But a mirror finds changes in the middle of a large file only in time, and has the file's latest time meanwhile.

**Fix.** At equal lengths the disk wins, unless it differs only by zeros. A longer mirror that was patched wins only if the two agree away from the file's ends. That [soon came to hold for every longer mirror](#after-a-power-cut-the-start-of-a-larger-checkpoint-replaced-the-whole-old-one).

**Failed tries.** The first plan was to let a mirror win once it had compared every page. Times cannot settle it even then: a write through `mmap` may leave a file's time as it is, and `fdatasync` does not save a new one. So the disk may have synced bytes that are newer than the mirror's, under an older time.

**Test.** The `synced` files of `test_after_a_power_cut_the_better_of_disk_and_mirror_is_taken`, and `test_after_a_power_cut_a_longer_mirror_that_was_patched_wins_only_if_it_agrees`, in `tests/system/test_stale_mirror.py`. The first test's case `old content` asked for the opposite on the same evidence, and is gone.

**Cost.** Bytes that were overwritten in place and never synced are as the disk has them, though a mirror may have later ones. Nothing on either side tells that from a synced write, and the application was told that a synced one is safe.

## After a power cut, a torn file won over its whole mirror

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A host on ext4 lost power while its application printed lines and recorded a WAV file. The mirrors had 461 lines and 3.8 MB. Once the disk was back, the result had 93 lines, 182 zero bytes, and 0.76 MB.

**Cause.** A mirror won only if the disk's file was its beginning. A power cut seldom leaves that: a length reaches the disk before the bytes, which read as zeros, and a rewritten header is an old one.

**Fix.** Mirrors and rescued files carry each file's time. A mirror that is [not outdated](#a-stale-mirror-of-applications-output-outvotes-a-sound-disk) wins if the disk's file is shorter, if it differs only by zeros, or if it is as long and under 2 s newer. That last rule [was wrong](#after-a-power-cut-a-half-patched-mirror-replaced-a-synced-database), and is gone.

**Failed tries.** The fix for stale mirrors kept the test for a beginning, and its tests made a power cut by shortening a file.

**Test.** `test_after_a_power_cut_the_better_of_disk_and_mirror_is_taken` in `tests/system/test_stale_mirror.py`.

**Cost.** One more kind of record. What 0.3.1 stored has no times, and merges as before. Where a mirror lagged and the disk has bytes that it lacks, the disk's file is taken as it is, with any zeros that the cut left.
