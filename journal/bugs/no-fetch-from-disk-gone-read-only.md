# A disk that had turned read-only gave no result

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** After an error, ext4 served every file, and `fetch` failed.

**Cause.** Opening a store, and verifying an object, sync folders, and let the error through.

**Fix.** That upkeep is skipped on a read-only disk. Writes still fail.

**Test.** `test_a_disk_that_has_turned_read_only_still_gives_its_results`, in `tests/system/test_failing_disk.py`.
