# Copies by disk

Three copies were three hosts, and [all three could be on one disk](bugs/three-copies-on-one-disk.md). With two machines of three hosts, that is 2 of the 20 sets of three.

## How to know which hosts share a disk

| option | |
|---|---|
| The address in the cluster file | It is known of a host that is down. But one machine may have two addresses or two disks, and many machines one file server |
| A setting | The default would still be wrong |
| What each host finds: its boot id, and its store's whole disk or file server | Chosen, with the address as a third trait. It is known only of hosts that have answered |

A boot id goes stale when a machine restarts. So both ends say it on every connection between stores, and nothing of it is stored.
Volumes that share a disk through LVM or a hypervisor look like several disks.

## What counts as saved

The first idea was the old rule with disks for hosts: three, or all that are up. It was dropped before it was built, for two reasons. A cluster on one machine, or with one shared home, could save nothing. And one full disk would stop a cluster that has three other hosts.

So the old rule stays, with one more condition: copies that have one disk and one address are not saved if the file has another address. Placement always tries for three disks, and the answer says how many it got.

## Only what is known

The names above were compared for equality, so every doubt counted as one more disk. That gave [too many](bugs/one-disk-counts-as-three.md) three times.

| option | |
|---|---|
| More cases: resolve servers' names, look for signs of a container | Each mends one sample, and the next still errs on the unsafe side |
| Have each host write a file that the others look for | Containers and separate folders of one disk do not see each other's |
| The disk's serial number | Hidden in containers, and empty on many virtual disks |
| One disk for each kernel | The shortest, but a machine with three disks would no longer spread its copies over them |
| A name that stops where knowledge does: kernel, then disk | Chosen. The count is that of the names that begin no other, which is the fewest disks that the stores can be on |

The kernel is known if its boot id is read from procfs itself. The disk is known if sysfs leads from the store's device to one piece of hardware. btrfs, ZFS and a volume over several disks are known only to be on that machine.

**Cost.** The count can be too low: containers on three machines with their stores in overlays read `3 copies on 1 disk`. They are still saved, and still spread by boot id and address. Hosts on different file servers are no longer preferred for that. Where no mirror is known to be on another disk, a host whose disk is full keeps less of its applications' last output, to leave room for records.

**Limit.** A guest cannot see that virtual disks share a real one.
