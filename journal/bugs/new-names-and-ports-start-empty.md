# With new keys, names and ports, every host started empty

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** `cluster up` exited 0, and the old folders lay unused.

**Cause.** A folder was carried over only by port or by name.

**Fix.** One with runs that no host gets in those ways goes to a host at its address. If two fit, `up` names them.

**Test.** `test_over_ssh_a_machines_only_folder_follows_a_new_name_and_port`, in `tests/system/test_new_cluster_file.py`.
