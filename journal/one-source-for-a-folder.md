# One source for a folder of output

**Problem.** A dead host leaves its applications' files twice: on its disk, which a power cut may have set back, and on two mirrors, which lag. Releases 0.3.1 and 0.4.0 chose between them
file by file, from lengths, zeros, times and notes of what had shrunk. That rule was mended [again](bugs/mirror-or-disk.md#after-a-power-cut-a-torn-file-won-over-its-whole-mirror) [and](bugs/mirror-or-disk.md#after-a-power-cut-a-half-patched-mirror-replaced-a-synced-database)
[again](bugs/mirror-or-disk.md#after-a-power-cut-the-start-of-a-new-checkpoint-replaced-the-whole-old-one) [and again](bugs/mirror-or-disk.md#after-a-power-cut-the-start-of-a-larger-checkpoint-replaced-the-whole-old-one). Independent checks run by models then cut the power at random, and found:

| in 0.4.0 | cause |
|---|---|
| A deleted SQLite journal came back and spoiled a sound database, in 3 of 12 cuts | The note of its removal was not yet synced, and each name was decided alone |
| A mirror's older version replaced a synced file, in 7 of 32 | It was a byte longer, so it passed for a continuation |
| A state file of 400 kB used up mirrors of 200 MB in 3 s, and printed lines stopped too | A mirror kept every version, and gave up for good |
| A later revision had less output than the first | The mirror with more bytes was taken, which was the one that had stopped |
| A returned host's files were left out while any other host was off | A later revision waited for every host |
| A mapped file stayed at its first contents | Linux sets its time only at the first store to a clean page |

## The rule

The first two have one root. A short or missing file is what a lost write leaves, and also what a synced removal leaves, so no test of the two copies can tell which is newer.

| considered | |
|---|---|
| Compare the stored times as well | `mmap` and `fdatasync` both leave newer bytes under an older time, and a removal has no time |
| Sync the notes before each look is sent | The application can still remove a file and sync that between two looks |
| Take whichever whole folder is newer | The same question, asked once. A mirror's files are also from different instants, which no program is written to recover from |
| **The disk's folder, untouched. The mirror's goes beside it** | What a power cut leaves is the one state that programs are written for, and nothing is thrown away |

A mirror's folder goes beside the disk's whole, as `NAME+mirror`, since half of a database's files are of no use. An application's name could have a `+`, which this page at first denied, so format 6 refuses `+mirror` in one, and a sweep passes such folders over. It is left out if it has only beginnings of the disk's files.
Standard output and error are the exception, because skein alone writes them, and only at their ends: a mirror lengthens them and fills their holes. One that differs otherwise goes beside too.

The notes of the boot and of what shrank are gone, with their sync each second. The old rule remains in `format_4_mirrors.cc`, only because a stored result must give the bytes that it was saved with.

The price is that after a power cut an unsynced recording is short under its own name, and whole only in the folder beside it. The warning and `mirrored.csv` lead there.

Files that are found on a restored copy of a disk say so in their object's name, and rank below those of the very disk. Before, the longer won.

## Which mirror

Each block names the look at the folder that it comes from, with its run time, and there is one at least every second. A revision has every mirror, and the merge takes the latest for each folder.
Two that both ran to the end differ by a look or so, and the later may be the one behind a slow link, so within 2 s the one that lacks fewer bytes wins. The other goes beside it only if it has more of a file that the first is behind with.

The sender also tells each file's length, and whether its copy is whole. So the result can name what is missing, even a file of which no byte was sent. The summary reads mirrors as streams, and needs no room for them.

## Only the latest version

| considered | |
|---|---|
| Keep the mirror as a folder of files | A sync for each file each second, and a second way to rescue it if the holder dies |
| Have the sender start again once enough is stale | All of a large capture crosses the network again, at 10 MiB/s, and lines wait meanwhile |
| **The holder copies what still counts into a new stream** | One sync, and the store already recovers streams |

It does so when the stream has doubled and holds 4 MiB of replaced versions, so a byte is copied about once more on average. The new edition is synced before the old one goes, and counts only if it has its closing look.
While the holder is busy or its disk is full, it withholds its receipt, and the sender waits. Before, it gave up.

Files that really are too large must not stop the rest. A file may grow to four times what is left of the share, so the first stops at 80% of it, and small ones go on. Logs have twice the share.
With the state file above, lines now reach 14.7 s of a host lost at 15 s, against 14.8 s with a state file of 400 bytes.

**Wrong at first.** A new version was weighed on top of the one that it replaced, and the share shrank as the mirror itself grew, so a file that fitted could be refused. The test also wrote its state file by
renaming a draft, which needs room for two. It passed once and then failed, and was changed to rewrite the file in place, which hid a bug: a draft that the holder had refused was then renamed over the
whole copy, and nothing more was sent. A file of up to 1 MiB that is renamed over another is now sent again. The test has both workloads, and another forces that order.

## Checkpoints

A soak run by a model lost two hosts at random instants, while applications replaced files of 4 and 5 MiB every 0.3 s, one in place and one by renaming. The mirror's copy was a fragment in 14 of 14,
since the sender began again at each version and the holder dropped the old one at the new one's first piece. A checkpoint that is replaced rarely was a fragment too, for as long as it took to send.

| considered | |
|---|---|
| Send each version under a draft's name, and then move it | The sender cannot know that a file which it follows will be renamed over another |
| Keep the replaced file open until it is sent | No help if it is rewritten in place, and it takes room on the application's disk for as long as a holder is slow |
| **The index sets the replaced version aside until the new one has arrived. A sender that was once overtaken holds the rest of a version in memory** | No new record. Memory only for files that need it, and 128 MiB at most |

With both, 12 of 12 were whole, and from 0.9 to 5.8 s old. A version that is aside does not count towards the share, like any other that was replaced. A log that is emptied and then grows faster than it is sent
never arrives, so the old version also goes once the new one is twice as long.
A longer soak gave 1 fragment in 22. A likely cause was then reproduced: a draft that had been sent as far as it was written counted as whole when it was renamed. The holder now waits to be told.
A file that is written in place and slowly can still be mirrored half-written, as its disk has it. Checkpoints with numbered names get none of this: once the old one is removed, the mirror removes it too.

The sender also took a file's version from the look, which can be a turn old. A file that was rewritten in between got the new version's end after the old one's beginning, and was called whole. It now asks the open file.

**Not solved.** A busy SQLite database of over 1 MiB is patched page by page, and its mirror failed `integrity_check` after 7 of 7 lost disks in journal mode, and 1 of 7 in WAL mode. The warning names it. One instant's copy of the
file would not do, since its journal must be of the same instant. That needs a snapshot of the file system. After a power cut, the disk's own database was sound each time.

## Changes that leave no trace

Reading `/proc/*/maps` would find mapped files, but not two writes within one tick of the file system's clock, which hide in the same way. So each turn compares up to 256 pages of up to 64 files that seem unchanged
with what was sent, and first the page where it last found a change. That reads up to about 12 MiB/s for each mirror, however much output there is. A change deep in a mapped file of 1 GB can take 200 s to be found.
At first a file of over 1 MiB was `unchecked` only once such a change had been found, and until then a stale copy passed for `whole`. Now every such file is, but for standard output and error.
The price is that the warning also names a long file that is sound. Three ways to tell a mapped file were weighed, and not built: `/proc/*/maps` costs a read of every process, a lease can fail an application's `open`,
and writing its pages back, so that the next store sets its time, changes the application's timing.
`AMirrorKnowsWhatItLacks` had two long files end as `whole`. It now has a short one, a log and a long one, and also compares their bytes.

## The latest revision

Only a first revision needs every host, since there must be just one. A later one only adds, so `fetch --revision latest` now writes it with the hosts that answer. Two sides may then give two the same number,
so another is written unless the last one in order covers all.

## Output that only one peer has room for

A lead said that `cluster up` then exits 5 each time. It does, and rightly: three hosts are up and one has the object, so it is not saved. `fetch --revision latest` gives it whole meanwhile, and the status is 0 once there is room.
But the message was only "could not be restored". It now gives the size, the folder and the remedy. The test of a full and cut-off host also showed that `cluster up` left waiting output to the next round of upkeep. It now stores it first.

**Tests.** `tests/unit/results/merge/mirrored_files_test.cc`, `tests/unit/cluster/archive/output_mirror_test.cc`, and `test_stale_mirror.py`, `test_mirrored_output.py` and `test_output_in_the_store.py` in `tests/system/`.
The earlier tests of `test_stale_mirror.py` asked for the mirror's bytes under the disk's names. One test now leaves twelve kinds of damage on the disk, and asks for both folders, byte for byte.
`SpoolTest.OneWithAShareOfTheDiskTakesNoMore` went with that option of a spool. `test_a_mirror_goes_on_past_rewritten_files_and_one_that_it_has_no_room_for` checks the share.
