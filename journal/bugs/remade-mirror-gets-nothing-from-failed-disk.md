# After a disk had failed, a new mirror got no further records

**Who found it.** A model, in an independent check of the fixes to mirrors.

**How it showed.** A one-host run's disk turned read-only at 3 s, and its only holder restarted at 6 s. The run went on for 20 s, but its rows ended at 6 s, and the result was `incomplete`.

**Cause.** After a write error the spool dropped what it was given. A new mirror is sent the part from its first byte, so it could never get past what the disk had taken.

**Fix.** A spool whose disk has failed keeps the rest in memory, up to the limit that it has for a slow disk: 256 MiB in real time, and 64 MiB offline. A new mirror reads the start from the disk, and the rest from there.

**What is left.** Past that limit, or if the disk cannot be read either, only the mirrors that were whole go on. If all of those end too, the result is `incomplete`.

**Test.** `test_a_new_mirror_gets_what_a_read_only_disk_did_not_take`.
