# On NFS, btrfs and ZFS, a sync of 20 s counted as a failed disk

**Who found it.** A model, reading the project's documents.

**How it showed.** An application synced 110 MiB to btrfs on a device that took 2 MiB/s. Its host said that its disk had not answered.

**Cause.** The watch took finished writes as a sign of life, but looked for them under the folder's device number. These file systems have a made-up one.

**Fix.** It finds the folder's mount by its id. It then reads the counter of the device that is the mount's source, or that is labelled with the ZFS pool. For NFS it reads the bytes that the server has taken, from `/proc/self/mountstats`.

**Limits.** NFS and ZFS were tried only with made-up counters. Of a pool, one device is watched. A FUSE program with no device shows the kernel only that a request is open, so a long sync cannot be told from a hang.

**Rejected.** A second, lighter probe would answer from memory over a hung device, so that disk would never be named.

**Test.** `test_slow_disk.py` on btrfs, and the unit tests of `WriteProgress`.
