# Over ssh, a host with a full disk could not take a changed cluster file

**Who found it.** A model, in an independent check of the fixes to the store.

**How it showed.** `cluster up` left that host running by the former file, and exited with 5 each time.

**Cause.** The file and keys are unpacked beside the old ones, which takes room.

**Fix.** Each host that is started over ssh keeps a spare file of 256 KiB there. It is removed before the unpacking, and made again after it.

**Rejected.** Writing in place needs room on btrfs and ZFS, and another machine may be reading the file.

**Limit.** A disk that was full before this release first started its host has no spare file.

**Test.** `test_a_host_with_a_full_disk_takes_each_changed_file`.
