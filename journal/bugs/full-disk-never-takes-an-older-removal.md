# A full disk never took a removal from before a host was added

**Found by** a model, in an independent check of [the fix for tombstones on full disks](full-disk-makes-foreign-tombstone-count.md), which had caused it.

**How it showed.** A host with a full disk missed an `rm`, and another host was added. `cluster up` exited 5 every time, and the run's files stayed.

**Cause.** A tombstone that does not name every host must be stored with its roll, which needs room.

**Fix.** The run's own objects go first, as they do if even an empty tombstone does not fit.

**Test.** `OneStore.ARunsObjectsMakeRoomForItsTombstonesRoll`.
