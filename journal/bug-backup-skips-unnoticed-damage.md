# A merged backup left damaged objects in place

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Two objects of a run had a flipped byte. After a sound backup was merged and deleted, as the manual says, `fetch` still failed at the one that nobody had read.

**Cause.** The merge skipped an object that the store had, by a look at the file's two ends.

**Fix.** It reads the store's copy through, once for each file of a backup that is put there.

**Test.** `test_a_backup_mends_damage_that_nobody_has_met_yet` in `tests/system/test_store_safety.py`.

**Cost.** While a backup lies in a store, each process that lists it reads those runs once.
