# Overlay mounts of one disk counted as different disks

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** With the other machine down, a result was `saved` on two containers' folders of one disk.

**Cause.** A disk was named by its device number, and each overlay has its own.

**Fix.** An overlay counts as the disk of its upper layer, and a volume as the first disk beneath it. Where the disk is hidden, as inside a container or on btrfs and ZFS, all such file systems of a machine count as one.

**Cost.** Two separate btrfs or ZFS disks of one machine count as one. A hidden disk still counts apart from one that another host of the machine uses directly.

**Test.** `test_containers_on_one_disk_are_one_disk` in `tests/system/test_copies_by_disk.py`. Volumes, btrfs and ZFS were not tried.
