# On a full btrfs, `rm` destroyed a run and could not finish

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** `rm` deleted the run's objects, and exited 1 for want of room. So did each later try, and `last` was refused from then on.

**Cause.** btrfs keeps names and small files in a space of their own. Deleting a few objects freed too little of it for the tombstone.

**Fix.** On btrfs a store keeps 128 files of 2 kB in `spare/`, and deletes those first. It makes them again when it is next opened.

**Failed tries.** On such a disk, renaming or linking an object to the tombstone's name fails as making it does.

**The limit.** A store that is already that full when this release first opens it has no spare files.

**Test.** `test_runs_are_removed_from_a_btrfs_with_no_room_for_a_name` in `tests/system/test_failing_disk.py`.
