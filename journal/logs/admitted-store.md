# What the store admitted, and its leads

A model found each of these by reading the project's documents, or in [an independent check](checks-of-0.5.1.md).

| what | outcome |
|---|---|
| One copy for five minutes after a restart | [Fixed](../bugs/lone-copy-waits-for-dead-hosts.md), for up to two dead hosts |
| A takeover passes on no tombstones | [Fixed](../bugs/takeover-drops-tombstones.md) |
| A damaged tombstone | [Fixed](../bugs/unreadable-tombstone-blocks-the-store.md) |
| `rm A unknown B` | [Fixed](../bugs/rm-stops-at-an-unknown-id.md) |
| `runs` and `fetch` differ beside another version | [Fixed](../bugs/other-version-unsaves-results.md). So was [the same beside a stalled disk](../bugs/stalled-disk-unsaves-results.md) |
| Thousands of runs | [Fixed](../bugs/long-listing-passes-for-silence.md), from reading |
| A frozen shared disk over a run's end | [Had been fixed](../bugs/file-systems.md#a-frozen-disk-that-all-hosts-shared-put-every-host-down). Its test passes |
| One wrong key and `cluster down` | [Had been fixed](../bugs/down-gives-up-at-one-wrong-key.md). Its test passes |
| `up` and `down` give 1 on a dead disk | Had been fixed: see `test_a_disk_that_hangs_between_runs_is_named_and_left_out` |
| `not saved` after a client's signal | Not seen. 64 clients got SIGINT, SIGTERM, SIGHUP or SIGKILL within 1.2 s of their start, half of them on a cluster. Every run that was listed 15 s later was `saved` |
| All disks put back to mid-run | Cannot be fixed. The disks are then bit for bit what a power cut leaves, and the rest of the run is on none |
| Removed runs served from old disks | Cannot be fixed while a lone host must serve its results: its disk is the same whether or not the run was removed since. It says that it cannot tell, as `test_removals.py` shows |
| A mirror's file over 1 MiB may miss a change in place | Not tried again. A store through `mmap` shows only by reading the file, so the last ones before a host's death can be missed. `mirrored.csv` has such a file as `unchecked` |
| [A file that never rests](../bugs/file-that-never-rests-has-no-sound-mirror.md) | Still open, and not tried again |
| A sync of 20 s counts as a failed disk on NFS, FUSE, btrfs and ZFS | [Fixed](../bugs/long-sync-fails-a-pooled-disk.md), except on FUSE, where nothing tells such a sync from a hung one |
| A dropped host that is out of reach, and `last` with the old file | [Fixed](../bugs/dropped-host-gives-an-earlier-last.md), for clients that share the keys' folder |
| A named host that has died gives 2 | [Fixed](../bugs/dead-named-host-reads-as-bad-input.md) |
| A slow restore of 1,246 runs | No bug. `up` restored 100 runs to three hosts in 12 s, and 400 in 61 s, on three crowded cores. Both ended with 0 and three copies of each. Every object has a connection and syncs of its own |
| A link to a cluster file in another folder does not find the keys | No bug. Paths are relative to the name that is given, and the refusal has the path that was tried |
| The third checks' other leads | Fixed: [read-only disks and `fetch`](../bugs/pieces-on-read-only-disks-cannot-be-fetched.md), [unsealed records](../bugs/unsealed-records-are-not-handed-over.md), [an early power cut](../bugs/early-power-cut-and-lost-disk-leave-no-result.md) and [new keys that move](../bugs/new-keys-moved-after-a-failed-up-start-empty.md) |
