# Containers with their own boot ids made one disk count as three

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** Three hosts had their stores on one disk, in containers as LXC and systemd-nspawn make them. The client said `3 copies`, and `runs` gave 3 disks. By reading, so would a home folder on sshfs or one file server under several names.

**Cause.** Two disks counted as separate whenever their names differed, and a name was made of whatever was at hand: a boot id that a container may replace, or a mount's source as it was typed. [Overlays](containers-on-one-disk-count-as-two.md) and [FUSE](fuse-mounts-count-as-several-disks.md) had each been given a special case.

**Fix.** A disk is [named only as far as it is known](../copies-by-disk.md#only-what-is-known), and what is unknown adds no disk. The special cases are gone.

**Tests.** `site_test.cc`, and `test_a_file_system_that_does_not_show_its_disk_adds_none`. `test_results_outlast_the_disk_of_a_machine_with_most_of_the_hosts` had asked for the wrong count: its machines are such containers on one disk, and it wanted 2. It now wants 1, and still loses each machine's store in turn. NFS, sshfs, LVM and ZFS were not tried.
