# A deserted run got no result once its last host had been replaced

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** After a takeover, `fetch` said for good that the run was copied before it was saved.

**Cause.** Only a disk that was in the run could show that it had no result, and the last of those had left.

**Fix.** If such a disk answers during the takeover, the hosts that stay note the run [as a mirror's holder does](one-host-run-with-failed-disk-has-no-result.md), and vouch in its place.

**Test.** `test_a_deserted_run_gets_its_result_after_its_last_host_has_handed_over` in `tests/system/test_rebuilt_cluster.py`.
