# Replacing machines under their old names lost results

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Three of four hosts got new addresses. `cluster up` started them empty and exited 0, and the old ones ran on with the only copies.

**Cause.** Dropped hosts were found by comparing names.

**Fix.** A host that answers at a name, address and port which the file no longer has must hand over, and is then stopped. See [Following the cluster file](../following-the-cluster-file.md).

**Test.** `test_a_host_goes_where_the_file_says_with_its_results` and `test_a_machine_that_is_replaced_while_it_is_down_is_missed`, in `tests/system/test_edited_cluster_file.py`, and `tests/system/test_operators_steps.py`.
