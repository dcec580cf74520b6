# A disk that failed emptied its mirrors

**Found by** a model, while checking how a mirror is made again after its sender's disk has failed.

**How it showed.** A host's volume answered every call with an error, and the host ran on. The result had none of its applications' files, though the mirror had been sent them.

**Cause.** A look at the folder took any error but `EACCES` for a file's absence, and the mirrors were told of its removal.

**Fix.** A file is gone only if the system says that there is none, and the folder of all output is still there. A mirror that is made again then knows the files and lacks their bytes, so it [supersedes nothing](../superseded-mirrors.md).

One read error also left a new mirror of the records short for good. The disk is now asked again, from where it stopped. That has no test.

**The limit.** Records are read back from the disk. If it has failed for good, a new mirror gets only what it still gives, and later records reach only the mirrors that never ended.

**Test.** `tests/system/test_mirrors_of_a_failed_disk.py`, and `FileTailTest.AFolderThatGoesWithItsDiskStaysInTheMirror`.
