# A backup that was moved into a host's store again mended nothing

**Found by** an independent check run by a model (its `store-fixes` part), in [an earlier fix](bug-backup-skips-unnoticed-damage.md).

**How it showed.** A backup was moved into a running host's store, and out again. After later damage the same steps left the damage in place.

**Cause.** A host remembers which of a backup's files it has compared, by their change times. Moving their folder changes none of those.

**Fix.** The change time of the backup's top folder counts too.

**Test.** `test_a_backup_that_is_moved_into_a_hosts_store_again_mends_again` in `tests/system/test_store_safety.py`.
