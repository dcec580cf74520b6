# A sweep's run can miss its own change through a mapping of an old file

**Found by** a model, as what [an earlier fix](sweep-reads-stale-mapping.md) left.

**How it showed.** A program mapped an old file in `/var/tmp` read-only, and went on reading the old bytes after a write.

**Cause.** The mapping stays with the overlay's original. skein copies beforehand only the watched files of the scenario's folder, and only up to 256 MiB and 10,000 entries. Past those bounds a hard link is stale too.
An independent check found two more cases. A read-only file was not copied, though the run can make it writable. And each overlay makes its own copy of a file that has names in both.

**Fix.** The overlays are gone: a run has [a real copy, and empty temporary folders](../scratch-files-of-a-sweep.md#a-real-copy-in-place-of-the-overlays).

**Before that.** Copying a temporary folder's files would cut a run off from those that other programs are writing. That page has the other options.

Watched read-only files are now copied too, up to 32 MiB. For the rest, the sweep no longer counts such a run in silence. At the end, the layers show which old files a run changed, moved or removed without having begun with a copy that had all their names, and the sweep names them.
It passes over empty files, `__pycache__` and `.git`. At first it also passed over a file that had only a new date. An independent check by a model then wrote to one and put its bytes back, so `touch` now gets the warning too.

**What failed.** We built a rule that a run counts only if it began with a copy of every old file that it changed or removed. Otherwise it was tried again, and later runs copied those files first.
That cured mappings and hard links, with root and without. But the layers cannot show whether a file was mapped, and an independent check by a model found three plain uses that it broke. So it was taken out again.

| a run that | then |
|---|---|
| Evicts a random entry of a cache in `/tmp` | Failed all three tries, each on another file |
| Deletes `*.qlog` below the scenario's folder, which has the sweep's results | 3 of 12 seeds got no result |
| Reads a log that another program is writing, and then moves it | Read a frozen copy at its second try, and counted with 0 lines in place of 20 |

A second try only for files that were changed in place would spare those three. It was weighed, and not built. `ping >/tmp/old` is such a change, so the first runs of an ordinary sweep would be done twice, and one that appends to a table in a shared folder would have two rows there. A run that reads a live log and then empties it would still get a frozen copy.

**Tests.** `test_a_change_to_a_temporary_file_shows_through_an_earlier_mapping` and the two after it, in `tests/system/test_sweep_scratch_as_files.py`.
