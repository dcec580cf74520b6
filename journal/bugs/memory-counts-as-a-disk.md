# Stores in memory, or on one NVMe drive, counted as three disks

**Found by** a model, by reading.

**How it showed.** Three hosts on tmpfs said `3 copies`, with no word of disks, though a power cut loses them all. Namespaces of one drive would have counted alike.

**Cause.** Each tmpfs was a disk, and a disk was named for its block device.

**Fix.** A tmpfs adds nothing to the count that a client is told. It still counts as room of its own when holders are chosen. A disk is named for the hardware behind the block device. That, NFS, LVM and ZFS could not be tried here.

**Tests.** `test_a_file_system_that_does_not_show_its_disk_adds_none`, which had asked for 3.

**Cost.** None.
