# A full disk with only a run's revision never took its removal

**Found by** a model, in an independent check of [the fix for a full holder](full-disk-never-takes-an-older-removal.md), which had left it.

**How it showed.** A host with no copy of the run had a full disk, and missed an `rm`. Once another host was added, every `cluster up` exited 5.

**Cause.** Only the run's parts made room for the tombstone's roll.

**Fix.** The store's spare files go too. That alone did not mend it, since only btrfs has them. If the roll still does not fit, the revisions go, after the parts' removal is synced.

**Test.** `OneStore.ARunsObjectsMakeRoomForItsTombstonesRoll`.
