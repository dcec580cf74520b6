# FUSE mounts of one disk counted as several disks

**Who found it.** A model, in an independent check of the operator's tools.

**How it showed.** Three hosts had a fuse-overlayfs each, all over one disk. `runs` gave 3 disks.

**Cause.** A list named the file systems that hide their disk, and FUSE was not in it.

**Fix.** Any file system with neither a device nor a server hides its disk, except tmpfs, which has none.

**Test.** `test_volumes_that_hide_their_disk_count_as_one`.
