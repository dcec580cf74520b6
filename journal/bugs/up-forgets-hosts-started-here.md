# Hosts that were only ever started by hand got empty twins

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** After a power cut, `cluster up` started them over ssh in new folders, and exited 0.

**Cause.** Only a client's `up` or `down` noted where a running host had its data.

**Fix.** A host that is started by hand notes that itself, in its user's data folder, and a first start over ssh is refused while a store lies there.

**Test.** `test_a_host_that_was_only_ever_started_by_hand_gets_no_empty_twin`, in `tests/system/test_edited_cluster_file.py`.
