# A host whose disk had turned read-only could not be taken out of the file

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** `cluster up` said that only it had some output, though it had run no application.

**Cause.** It could not delete its empty folder in `unsaved/`, and every folder there counted as output.

**Fix.** An empty one does not count.

**Test.** `test_a_host_whose_disk_turned_read_only_can_be_dropped` in `tests/system/test_rebuilt_cluster.py`.
