# One full disk blocked every takeover

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** No host could be taken out of the file, though three that stayed had room. `up` said "could not be restored", and not why.

**Cause.** The run's order fixed the heirs, and no other was tried.

**Fix.** The takeover is repeated without the hosts that failed, if three others are left. The message names a disk that is full or takes no file.

A host that was started over ssh [keeps room for the new cluster file](full-disk-takes-no-changed-file.md).

**Test.** `test_a_full_disk_holds_up_no_takeover_that_three_others_have_room_for` in `tests/system/test_dropped_hosts.py`.
