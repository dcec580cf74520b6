# A file system was assumed to answer, have room and behave like a local one

Disks fill, hang and return passing errors. Folders move or are shared, and paths outgrow a system call. Code that did not expect one of these hung, failed, or took it for damage.

Today a read error is not damage, a full disk counts as no copy, and a disk that stops answering [counts as failed](../../docs/cluster.md#when-something-fails) after 20 s.

## `check` passed an `--out` that `run` refuses

**Found by** a model's reading of the code, which then repeated.

**How it showed.** `skein check --out FILE/result` exited with 0, and `skein run` then with 2.

**Cause.** `check` looked only at a folder that was already there.

**Fix.** It makes the folder as `run` does, and removes what it made.

**Test.** `test_check_refuses_a_folder_that_cannot_be_made_and_leaves_none_behind`.

## Output with more levels than descriptors could not be replaced

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** With 2,200 nested folders under `ulimit -n 1024`, a second `fetch --out` removed `summary.json` and then failed with "Too many open files". So did 300 under a limit of 256.

**Cause.** `std::filesystem::remove_all` holds a descriptor for each level.

**Fix.** When that fails, `remove_tree` empties the folder with one level open at a time. It follows no link, and checks each step back up. Results, sweeps and the store all remove through it.

**Test.** `test_more_levels_than_descriptors_are_replaced` in `tests/system/test_long_output_paths.py`.

**Cost.** None.

## `doctor` printed nothing if it could not keep its figures

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** With a data folder that could not be written, it measured everything, and exited with 1 and no report.

**Cause.** The figures were saved before the report was printed, and the error ended the command.

**Fix.** It says that they were not kept, and reports.

**Test.** `test_doctor_reports_though_it_cannot_keep_its_figures` in `tests/system/test_capacity.py`.

## One frozen disk blocked events, stops and the save

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** The commands hung for as long as the disk did, and every host read `up`. With 64 MiB waiting for that disk, the host's records stopped reaching its mirrors too.

**Cause.** Nothing bounded a write or a sync, and the host's heartbeats went on.

**Fix.** A host probes its disk on one thread, and times the probe on another. After 20 s [the disk is stalled](../../src/cluster/store/README.md#a-disk-that-does-not-answer): events treat it as full, spools that have a stand-in stop waiting for it, and other stores are refused.
If the run's own thread is then held up, or an application cannot be killed, the timing thread records the cause in the mirrors and cuts every peer. From then on the host answers clients only with that cause.

**Test.** `test_frozen_disk.py`, and `SpoolTest` for the full buffer.

A trial by hand sent 45 Mbit/s of captures past a disk that hung for 80 s, over 400 MiB in all. The other hosts lost nothing, and `cluster down` returned and named the disk.

**Failed tries.** At first a mirror was deleted on the thread that also sends records. On a hung disk that kept the cause from leaving the host, and the run ended a minute late without it.
A time limit on each of the store's calls was weighed. It cannot free an application or a log that waits for the same disk, and a write that it gave up on could still land.

**Cost.** One more sync a second while a host is in use. A disk that takes 20 s for a sync at a run's end, [and shows no progress](#a-slow-disk-was-taken-for-a-frozen-one), now costs that host its place in the result. On three hosts that result is `not saved` until the disk is back, as with a full one.

## A full disk confirmed an event, and the result lacked it

**Found by** an independent check of 0.3.0, run by a model (its part on hosts).

**How it showed.** With every disk full, `skein event` answered with a time.

**Cause.** A host with a full disk confirmed without syncing, so as not to hold the answer for ever.

**Fix.** An event [is refused unless most hosts can store it](../changing-a-run.md#a-full-disk-is-no-confirmation).

**Test.** `test_an_event_is_taken_only_if_most_disks_can_store_it` in `tests/system/test_failing_disk.py`, and the simulator's world `changes`.

**Cost.** No event can be made while half the disks are full.

## A full disk refused a run slowly, and with the wrong status

**Found by** an independent check run by a model (its `history` part).

**How it showed.** With one host's ext4 disk full, `skein run` waited 15 s, printed a raw file system error and exited 1, not 5.

**Cause.** The applications' folder was made before the scenario was saved, and its error was not taken for a failure to save. It was also made before the host joined the others, who spent 15 s trying to connect.

**Fix.** The run exits 5 and names the store. The folder is made once the hosts are connected, so the others hear of the failure at once.

**Test.** `test_store_safety.py`: `test_a_disk_with_no_room_for_a_folder_refuses_a_run_as_not_saved` and the next.

## One very long path kept all of a host's output from the result

**Found by** a model's reading of the code.

**How it showed.** An application made folders 4,000 bytes deep. The run was `degraded`, and none of that host's output was stored: "File name too long". With a slightly shorter path it was stored, but `fetch` failed for a long `--out`.

**Cause.** A system call takes 4,096 bytes of a path, and skein named each file by its whole path.

**Fix.** `ShortPath` opens the folders of a long path in stages, and names the rest through `/proc/self/fd`. Output is read, mirrored, written and checked by those names.

**Test.** `tests/system/test_long_output_paths.py`.

**Cost.** None for a path of up to 3 KiB.

## Output with a very long path made a sweep fail a valid run

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A run with a text file beyond `PATH_MAX` was done three times and called `failed`: "File name too long".

**Cause.** [The fix for such output](#one-very-long-path-kept-all-of-a-hosts-output-from-the-result) missed the call that asks for a measured file's size.

**Fix.** That call uses `ShortPath`. The walk over the output no longer holds a descriptor for each level.

**Test.** `test_a_sweep_measures_it` in `tests/system/test_long_output_paths.py`.

**Cost.** None.

## Hosts whose folder had moved said that there were no runs

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** After `cluster up --dir ../lab` from a folder that was later removed, `runs` listed nothing and exited 0, and `fetch` said that there was no such run. So it was after the lab's folder was renamed.

**Cause.** The hosts' paths kept their `..`, and so led through the caller's folder. A store whose own folder was missing was listed as an empty one.

**Fix.** A cluster file's folder that has `..` is resolved once. A store whose folder has gone refuses to be listed, and says so.

**Test.** `test_hosts_do_not_depend_on_the_folder_that_they_were_started_from` and `test_hosts_whose_stores_were_moved_do_not_deny_their_runs` in `tests/system/test_store_safety.py`.

**Cost.** A host whose data folder is deleted while it runs must be restarted, and commands that it answers exit 1 until then. It used to make the folder again.

## One error ended an idle host

**Found by** an independent check run by a model (its `leads` part).

**How it showed** A single EIO, or a few seconds without a free descriptor, ended the process.

**Cause** Nothing caught what the store's upkeep threw.

**Fix** A round of repair reports the error, and the next round tries again, with the scrub if that was not finished. The same holds at start-up, and for storing applications' output.

**Test** `test_store_safety.py::test_a_host_outlives_a_stray_folder_and_a_lack_of_descriptors`.

## One read error lost a run

**Found by** an independent check run by a model (its `operator` part).

**How it showed** After a single EIO during `skein runs`, `fetch` found no sound copy, though the file in `damaged/` passed every checksum.

**Cause** EIO was turned into `Damaged`. Recovery had the same mistake, and there it cut a dead writer's stream at the error, or deleted it.

**Fix** A read is tried three times. A file that still cannot be read is left in place and [read again later](#skein-runs-during-a-restore-lost-a-sound-run). Recovery copies a stream's readable start and keeps the stream, whose longer copy later replaces that one.

**Test** `StoreSafety.AReadErrorCountsOnlyWhileItLasts` and `AReadErrorCutsNoStreamShort`.

## Checks that ran side by side refused each other's `--out`

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** Of four `skein check --out results/day/X` at once, about one in eight said that it could not write there.

**Cause.** [To try the folder](#check-passed-an---out-that-run-refuses), each made it and removed it again, with the parent that the others were using.

**Fix.** What is missing is made inside a temporary folder, in the nearest one that exists.

**Test.** `test_check_does_not_touch_a_missing_folder_that_another_command_may_be_making` in `tests/system/test_early_refusals.py`.

## A power cut emptied the folder that `--out` wrote

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** Seconds after `skein run --out DIR` had exited 0, a power cut left the folder's files empty. `fetch` then refused to mend it, since the files had changed.

**Cause.** The list of digests was synced, but the files that it lists were renamed into place unsynced. Only sweeps synced theirs.

**Fix.** `OwnFiles::replace` syncs every file before it lists it. It syncs the folder after writing the list, after removing `summary.json`, and before and after putting the new one in place. Sweeps rely on that too.

**Test.** `test_out_folder_durability.py`.

**Cost.** `--out` and `fetch` wait for the disk.

## `skein runs` during a restore lost a sound run

**Found by** an independent check run by a model (its `operator` part).

**How it showed** A listing met a file that `cp -a` had half written, and moved it to `damaged/`. `cp` finished it there, and nothing looked at it again.

**Cause** Any failure to read a file was taken for damage, and `damaged/` was never read.

**Fix** A file without a seal stays where it is and counts as damaged only until it reads well. Whatever is in `damaged/` is read again when it is looked for, and goes back if it is sound. The block that failed is tried first, so a file that is really damaged costs one block each time. Objects and damage now come from one listing, so an object that moves between the folders is never in neither.

**Test** `StoreSafety.AFileThatIsBeingCopiedIsLeftAlone`, `WhatWasSetAsideComesBackIfItIsSound` and `ATornCopyDoesNotCostTheWholeOneThatWasUnreadable`.

## A frozen disk that all hosts shared put every host down

**Found by** a model's reading of the code.

**How it showed.** Three hosts had their data on one volume, which hung for 30 s over a run's end. Nothing was lost, yet the result was `degraded`, with all three down.

**Cause.** A host that [its disk holds up](#one-frozen-disk-blocked-events-stops-and-the-save) leaves the run so that the others can go on. It did not ask whether any could.

**Fix.** Hosts tell each other when their disks stall and answer again. One leaves only if some peer's disk has been sound for the last 3 s of its own stall. Otherwise it waits, and names the disk to clients. The hosts make the result once the disk answers.

**Test.** `test_hosts_whose_one_disk_hangs_over_a_runs_end_wait_for_it_together` in `tests/system/test_frozen_disk.py`.

**Cost.** A new message between hosts (protocol 7). A host whose disk alone hangs leaves up to 3 s later.

## Records were lost when all of a cluster's disks filled

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Three hosts of `cluster up` shared a disk, and an application filled it 2 s into a run of 10 s. The result was `incomplete`, with 249 of the 870 delivered packets. The same run without a cluster had them all.

**Cause.** Only a host with no mirrors set space aside for its last records. The others relied on mirrors, whose disks were full too.

**Fix.** Every host sets space aside, and frees it when its applications have ended. A cluster's host that has no output waits at most 250 ms for that, so that a frozen disk does not hold up its last records.

**Cost.** Up to 8 MiB on each host during a run.

**Limit.** As without a cluster, what waits in memory must fit in the space that was set aside. On a cluster, mirrors and copies share that space.

**Test.** `test_disks_that_all_fill_lose_no_record`. The tests' `fill_disk` now takes the space that was set aside too, so that their disks still stay full to the end.

## A machine that shared the home folder deleted a live run's output

**Found by** an independent check run by a model (its `review` part).

**How it showed** `skein runs` on a second machine stored the output so far and deleted its folder. The run said `saved`, without the rest.

**Cause** A folder's owner was taken for dead if the folder could be locked, and NFS and FUSE keep a lock on a folder to one machine. The store's own locks and temporary folders had the same flaw.

**Fix** `FolderLock` locks a file, which those file systems pass on. A private folder is locked itself as well, for full disks and for a run of an earlier release. A host whose output folder has vanished now records that, so its run is `degraded`.

**Test** `test_store_safety.py::test_another_machine_leaves_a_live_runs_output_alone`, on two bindfs mounts. The same flaw was suspected of giving a run two first revisions, since `lock_revisions` was one of those locks. With the fix that does not show: see `test_two_machines_that_fetch_a_deserted_run_at_once_write_one_result`.

**Cost** A file system that is mounted without locks still hides one machine from another.

## A slow disk was taken for a frozen one

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** An application wrote 220 MiB to a disk that took 4 MB/s and never paused for over 0.3 s. At the run's end its host said "its disk has not answered for 20 s", and left. The result was `degraded`, with 50 MiB of the file.

**Cause.** The [watch for frozen disks](#one-frozen-disk-blocked-events-stops-and-the-save) had one sign of life, a sync, which waits behind all that is queued for the device. Here that was skein's own copy of the file.

**Fix.** While a probe waits, the timing thread reads how many sectors the block device has written. Each change starts the 20 s anew. Reads do not count, since a frozen file system still serves them.

**Test.** `test_slow_disk.py`.

**Cost.** Four reads of `/sys` a second while a probe waits. A volume of several devices, of which one hangs, is not named for as long as the others finish writes.

**Not covered.** NFS, FUSE, btrfs and ZFS have no such counter under their device number, which [a later fix](long-sync-fails-a-pooled-disk.md) sees to.

A frozen disk that all hosts share is [another bug](#a-frozen-disk-that-all-hosts-shared-put-every-host-down).

## A new install in the middle of a sweep failed its later runs

**Found by** an independent check run by a model (its `operator` part), from an earlier one's suspicion.

**How it showed.** Each run failed to start a program whose path ended in "(deleted)".

**Cause.** Hosts were started from the path that `/proc/self/exe` names.

**Fix.** If that path is no longer this program, they are started from the link itself, so the whole sweep is of one version.

**Test.** `test_a_sweep_outlasts_a_new_install` in `tests/system/test_sweep_truth.py`.

## Three ordinary set-ups that failed

**Found by** independent checks run by models.

| set-up | cause | fix | test, in `tests/system/` |
|---|---|---|---|
| A result could not be written to a virtual machine's shared folder | Its folders have no `fsync`, and answer `EINVAL` | That answer is accepted for a folder, wherever skein syncs one. For a file, and for any other error, the command still fails | `test_out_folder_durability.py` |
| A host whose name has only an IPv6 address printed `ready`, and could not be reached | Any address without a colon was taken for IPv4 | A host listens on both versions, unless its address is an IPv4 number or the kernel has no IPv6 | `test_hosts.py` |
| A cluster file or a key that is a symbolic link failed over ssh | `tar` sent the link | It sends what the link leads to | `test_new_cluster_file.py` |

**Rejected.** `syncfs` in place of a folder's missing `fsync` would wait for every other program's writes. A file system that keeps unsynced folder entries has an `fsync` for them, so there is nothing for it to gain.
Looking the host's name up, to choose a version, would trust the one machine whose answer is often 127.0.1.1.

**A wrong test.** The first test of links made absolute ones. They lead to the same file behind the stand-in for ssh, so it passed without the fix.
