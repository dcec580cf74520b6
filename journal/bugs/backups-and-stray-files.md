# The store trusted whatever lay in its folder

The store assumed that only skein wrote to its folder. Restoring a backup copies files into it, which may be cut short, nested, read-only or another store's.

Today [a backup is copied in as a folder of its own](../../docs/cluster.md#stored-results). skein checks it and takes what the store lacks, and merging removes nothing.

## A merged backup left damaged objects in place

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two objects of a run had a flipped byte. After a sound backup was merged and deleted, as the manual says, `fetch` still failed at the one that nobody had read.

**Cause.** The merge skipped an object that the store had, by a look at the file's two ends.

**Fix.** It reads the store's copy through, once for each file of a backup that is put there.

**Test.** `test_a_backup_mends_damage_that_nobody_has_met_yet` in `tests/system/test_store_safety.py`.

**Cost.** While a backup lies in a store, each process that lists it reads those runs once.

## Damaged copies passed `cluster up`

**Found by** an independent check run by a model (its `leads` part).

**How it showed** With two of three copies damaged, `cluster up` exited 0. One lost disk then lost the run.

**Cause** A host that was running already compared only its objects' seals.

**Fix** A host that `cluster up` asks to repair itself reads every object first.

**Test** `test_store_safety.py::test_cluster_up_mends_damage_on_hosts_that_are_running`.

**Cost** `cluster up` reads every host's whole store, and twice on a host that it has just started.

## A backup that was moved into a host's store again mended nothing

**Found by** an independent check run by a model (its `store-fixes` part), in [an earlier fix](#a-merged-backup-left-damaged-objects-in-place).

**How it showed.** A backup was moved into a running host's store, and out again. After later damage the same steps left the damage in place.

**Cause.** A host remembers which of a backup's files it has compared, by their change times. Moving their folder changes none of those.

**Fix.** The change time of the backup's top folder counts too.

**Test.** `test_a_backup_that_is_moved_into_a_hosts_store_again_mends_again` in `tests/system/test_store_safety.py`.

## Merging a backup deleted runs

**Found by** an independent check run by a model (its `operator` part).

**How it showed** A run was merged into a cluster and then removed at home. The next backup held its tombstone, and merging that wiped the cluster's three copies.

**Cause** Tombstones lay in `runs/`, the folder that the manual says to back up, and did not say whose they were.

**Fix** They lie in `store/removed/`, and one in `runs/` means nothing. An older store moves its own there once. It takes one for its own only if the folder was a store already, the run's objects are gone, and the file's times do not show that it was copied in. The step only adds files until it writes `layout-2`, so a crash in it does no harm.

**Test** `StoreSafety.ABackupRemovesNothing`, `AnOldStoreKeepsOnlyItsOwnRemovalsWhereverItCrashes` and the two after it; `test_store_safety.py::test_a_backup_from_after_a_removal_removes_nothing_elsewhere`.

**Failed tries** Writing the cluster's identity into each tombstone was dropped on paper: a removal must outlast a new cluster file.

**Cost** A new layout. In doubt an old tombstone is ignored, so a run whose `rm` had failed under 0.3.0 may be listed again.

## The manual's command put a cut backup over a sound store

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A backup met a full disk, and was later merged as the manual said. `cp` put its cut file over the store's sound one, and the run was gone. Merging a sound backup also failed 15 of 150 fetches beside it.

**Cause.** The manual's commands copied over files, in both directions.

**Fix.** Each backup goes into a new folder, and is merged by putting that folder into `runs/`. The store then checks each object, and replaces no sound one.

**Not done.** Read-only objects would stop the old command for an ordinary user, but not for root, and would make it fail on every sound backup.

**Test.** `test_the_manuals_commands_let_no_cut_backup_spoil_a_store` in `tests/system/test_store_safety.py` runs the commands as the manual has them.

## A backup that was put into a store whole was listed as a damaged run

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** With a copy of a whole `store` in `runs/`, `skein runs` listed a run `store`, `cluster up` exited 5, and `rm last` refused. A backup that was named for its date, time and host restored nothing.

**Cause.** Any folder was taken for a run, and any file in it for an object. And a name that began like an id was not looked into.

**Fix.** Only the whole form of an id marks a run's folder. Any other that has folders within is a backup, and is not listed.

**Test.** `test_a_backup_that_is_put_into_a_store_whole_is_no_run` in `tests/system/test_store_safety.py`.

## One run by root hid all of a user's runs

**Found by** an independent check run by a model, its `operator` part.

**How it showed.** Root made one run with a user's data folder, as `sudo -E` does. That user's `skein runs` and `skein fetch last` then gave only `Permission denied`, even after a later run of their own.

**Cause.** Root writes objects that only root can read into a store that it does not own. `Store::list` lets one object that it cannot open end the whole listing.

**Fix.** A listing [goes on past what it cannot read](#a-stray-folder-in-runs-ended-every-host).

**Test.** `test_a_run_by_root_hides_no_other` in `tests/system/test_upgrades.py`.

## A backup that was taken twice restored only the first one's runs

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** The manual's backup was taken, more runs were saved, and it was taken again. After a restore the later runs were "no run", and `last` was an earlier one.

**Cause.** The manual's command was `cp -a store/runs backup/`. The first time it makes `backup/` a copy of `runs/`. From then on it copies into `backup/runs/`. A restore put those runs in `runs/runs/`, where the store did not look.

**Fix.** The manual gives commands that can be repeated, for the restore too. Backups of the old shape exist, so the store also copies into place any run that it finds up to three folders deeper. What it cannot copy counts as damaged, and is named.

**Test.** `test_store_safety.py::test_a_backup_that_was_taken_twice_restores_every_run`.

**Cost.** Such runs take their room twice until the folder is deleted. Moving them would not, but the folder may be a link to the backup itself.

## A restored object was still called damaged

**Found by** an independent check run by a model (its `operator` part).

**How it showed** After a good restore, every `cluster up` exited 5.

**Cause** Whatever had a file in `damaged/` was listed as damaged, and only skein's own writes cleared it.

**Fix** An object is damaged only if it has no sound copy in `runs/`. Reading that copy whole deletes the one in `damaged/`.

**Test** `StoreSafety.ARestoredObjectIsNoLongerCalledDamaged`.

## Removing a write-protected run locked the store

**Found by** an independent check run by a model (its `leads` part).

**How it showed** `rm` failed after it had written the tombstone, and from then on the store could not be opened.

**Cause** Opening a store finishes removals, and let their errors through. A write-protected backup also made `runs/` itself read-only.

**Fix** The store gives itself the right to write to its own folders before it changes them. Files that it still cannot delete get a warning, and the store opens.

**Test** `test_store_safety.py::test_a_write_protected_backup_can_be_added_to_and_removed`.

## A stray folder in `runs/` ended every host

**Found by** an independent check run by a model (its `operator` part).

**How it showed** After `cp -a backup/runs store/runs/` each host died at its next survey, and could not start again.

**Cause** The listing let EISDIR and EACCES through, and [an error ended the host](file-systems.md#one-error-ended-an-idle-host).

**Fix** What is not a regular file, has a dot in its name, or lies in a renamed copy of a run's folder is ignored. A file or a run's folder that may not be read counts as damage to that run alone, with its cause.

**Test** `StoreSafety.StrayEntriesAreNeitherListedNorMoved`, `test_store_safety.py::test_a_run_that_may_not_be_read_harms_no_other`.

## An upgrade forgot the removals of a store that had been moved

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed** A host missed an `rm` under 0.3.0. The others' folders were moved with `cp -a` and used. After the upgrade the run came back.

**Cause** [The upgrade](#merging-a-backup-deleted-runs) took every copied tombstone for a backup's, unless `open/` looked copied too. Any use of the store hides that.

**Fix** A tombstone is a backup's only if it arrived after the store was last written to. The earlier release has already acted on any that came before.

**Test** `StoreSafety.AnOldStoreThatWasMovedAndThenUsedKeepsItsRemovals`, `test_store_safety.py::test_an_upgrade_keeps_the_tombstones_of_a_store_that_was_moved`.
