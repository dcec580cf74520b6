# `cluster up` stopped hosts that it could not start again

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With ssh down to two machines, it stopped both hosts for a restart, named one, and exited 1.

**Cause.** A host was stopped before ssh was tried, and the first exception hid all others.

**Fix.** The file is sent, and the program tried, before the host is stopped. Each host's failure is a line of trouble, and the status is 5. That also holds for a dead disk, which gave 1.

**Cost.** A restart takes two logins.

**Test.** `test_hosts_that_ssh_does_not_reach_are_all_named_and_left_running`, in `tests/system/test_edited_cluster_file.py`.
