# A file that never rests has no sound mirror

**Found by** a model, while fixing [the mirrors of databases](mirror-of-busy-database-is-corrupt.md).

**How it showed.** After its host's disk was lost, the result had only a beginning of it, or pieces of several instants. `mirrored.csv` and a warning said that it was not whole.

**Cause.** An instant is found by reading a file until two readings agree. Without one, a mixture had the file's own name and length, and the same `behind` as a sound earlier version.

**Fix.** A mirror gives a file as it was at one instant, or does not give it as whole. The first cannot be had here: [every other way](../mirrors-of-one-instant.md) stops the application, or needs a file system with snapshots.
So the sender notes whether it has seen all that it sent in the file at one time, and compares again right after a piece. A copy that fails this goes to `apps/NAME+mirror-mixed/`, with its database or journals. A program that reads `apps/NAME/` finds no file, and not a wrong one.

A recording that changes only in its first or last page keeps its name, since a crash too leaves such a header behind or ahead.

**Failed try.** The rest of a file that is held in memory was at first trusted by its time. On crowded cores the test then got pages of three counts under the file's own name. That is now read twice too.

**Cost.** A file that is sent from its start is read twice. A sound copy that was never confirmed can be set apart too.

**Test.** `test_a_file_that_never_rests_keeps_its_name_only_if_it_is_of_one_instant` in `tests/system/test_mirrored_output.py`, `FileTailTest.AFileThatChangesUnseenBetweenItsPiecesIsCalledMixedUntilItRests` and `MirroredFiles.AFileOfNoOneInstantIsKeptApartWithItsDatabase`.

## An independent check

No sound copy of such a file survives its disk. A model that had not written this page looked for a way, on ext4. A process kept storing a count in each page of a mapped file of 8 MiB, and each way was tried 20 times.

| way | copies of one instant |
|---|---|
| One `pread`, with or without `flock` | 0 |
| A private mapping, populated at once | 0 |
| `copy_file_range` | 0 |
| `FICLONE` | `EOPNOTSUPP`. By its manual a clone is atomic, but ext4 and tmpfs have none |
| A read lease | `EAGAIN`, since the file is open for writing |
| Stop the writer, and read | 20, each with a stop of about 1.9 ms |

Only stopping the application works. That is twice the 1 ms by which a packet counts as late, grows with the file, and would be paid in every run for a disk that is rarely lost. skein already sets such a copy apart, so it gives no wrong file.

The argument holds. This is now a limit of the design, and its test that was expected to fail is removed.
