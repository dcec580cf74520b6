# One source for a folder of output

**Problem.** A dead host leaves its applications' files twice: on its disk, which a power cut may have set back, and on two mirrors, which lag. Releases 0.3.1 and 0.4.0 chose between them
file by file, from lengths, zeros, times and notes of what had shrunk. That rule was mended [again](bug-torn-disk-outvotes-whole-mirror.md) [and](bug-stale-mirror-replaces-synced-file.md)
[again](bug-mirror-fragment-replaces-synced-checkpoint.md) [and again](bug-longer-mirror-fragment-replaces-synced-file.md). Independent checks run by models then cut the power at random, and found:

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

A mirror's folder goes beside the disk's whole, as `NAME+mirror`, since half of a database's files are of no use. No application's name has a `+`. It is left out if it has only beginnings of the disk's files.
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
renaming a draft, which needs room for two. It passed once and then failed, and now rewrites the file in place.

## Changes that leave no trace

Reading `/proc/*/maps` would find mapped files, but not two writes within one tick of the file system's clock, which hide in the same way. So each turn compares up to 256 pages of up to 64 files that seem unchanged
with what was sent, and first the page where it last found a change. That reads up to about 12 MiB/s for each mirror, however much output there is. A change deep in a mapped file of 1 GB can take 200 s to be found.

## The latest revision

Only a first revision needs every host, since there must be just one. A later one only adds, so `fetch --revision latest` now writes it with the hosts that answer. Two sides may then give two the same number,
so another is written unless the last one in order covers all.

## Output that only one peer has room for

A lead said that `cluster up` then exits 5 each time. It does, and rightly: three hosts are up and one has the object, so it is not saved. `fetch --revision latest` gives it whole meanwhile, and the status is 0 once there is room.
But the message was only "could not be restored". It now gives the size, the folder and the remedy. The test of a full and cut-off host also showed that `cluster up` left waiting output to the next round of upkeep. It now stores it first.

**Tests.** `tests/unit/results/merge/mirrored_files_test.cc`, `tests/unit/cluster/archive/output_mirror_test.cc`, and `test_stale_mirror.py`, `test_mirrored_output.py` and `test_output_in_the_store.py` in `tests/system/`.
The earlier tests of `test_stale_mirror.py` asked for the mirror's bytes under the disk's names. One test now leaves twelve kinds of damage on the disk, and asks for both folders, byte for byte.
`SpoolTest.OneWithAShareOfTheDiskTakesNoMore` went with that option of a spool. `test_a_mirror_goes_on_past_rewritten_files_and_one_that_it_has_no_room_for` checks the share.
