# A file that never rests has no sound mirror

**Found by** a model, while fixing [the mirrors of databases](mirror-of-busy-database-is-corrupt.md).

**How it showed.** After its host's disk is lost, the result has only a beginning of it, or pieces of several instants. `mirrored.csv` and a warning say that it is not whole.

**Cause.** An instant is found by reading a file until two readings agree.

**Fix.** None yet. [Every other way](../mirrors-of-one-instant.md) stops the application, or needs a file system with snapshots.

**Test.** `tests/open_bugs/test_restless_files.py`.
