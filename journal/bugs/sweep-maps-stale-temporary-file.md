# A sweep's run could miss its own change through a mapping of an old file

**Found by** a model, as what [an earlier fix](sweep-reads-stale-mapping.md) left.

**How it showed.** A program mapped an old file in `/var/tmp` read-only, and went on reading the old bytes after a write. The run counted.

**Cause.** The mapping stays with the overlay's original. skein copied beforehand only the watched files of the scenario's folder, and only up to 256 MiB and 10,000 entries. Past those bounds a hard link was stale too.

**Fix.** A run counts only if it began with a copy of every old file that it changed. Its layers show at the end which those were. If it lacked one, it is tried again, and the sweep's later runs copy that file first, wherever and however large it is.
A file that was replaced or removed is included, since the run may have written to it before.

| option | verdict |
|---|---|
| Copy every temporary file | It cuts a run off from those that other programs are writing, and still needs a bound |
| A lease on each file, and a copy at its first opening | Reading a large file would stall the run, and an opening with `O_NONBLOCK` would fail |
| Have seccomp report `mmap` | `mmap` could then fail with `EINTR` |
| Try again only if inotify saw a reader before the write | It would spare most second tries, but takes thousands of the user's watches for each run |
| **Try again after any such change** | It does nothing while a run keeps time |

Only the last was built.

**Cost.** A sweep whose command overwrites an old `/tmp/notes` does its first runs twice, though nothing maps the file. A resumed sweep learns the list again. A run fails, and names the file, if the copies would take over an eighth of the store's free room.
The files that no sweep watches, such as `__pycache__`, are now copied beforehand like watched ones, or each stale `.pyc` would cost a second try. A run's plan has the list, so the protocol changed.

**What is left.** No try can begin with a copy of a file that another program makes during it, so a change to such a file is passed over. So is one to a file that the user could not write when the run began.

**Tests.** `test_a_change_to_a_temporary_file_shows_through_an_earlier_mapping` and the four after it, in `tests/system/test_sweep_scratch_as_files.py`.
