# A sweep's run can miss its own change through a mapping of an old file

**Found by** a model, as what [an earlier fix](sweep-reads-stale-mapping.md) left.

**How it showed.** A program mapped an old file in `/var/tmp` read-only, and went on reading the old bytes after a write.

**Cause.** The mapping stays with the overlay's original. skein copies beforehand only the watched files of the scenario's folder, and only up to 256 MiB and 10,000 entries. Past those bounds a hard link is stale too.

**Fix.** None yet. Copying a temporary folder's files would cut a run off from those that other programs are writing. That page has the other options.

**Tests.** `tests/open_bugs/test_scratch_past_its_copies.py`.
