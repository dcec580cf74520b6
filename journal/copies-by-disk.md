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
