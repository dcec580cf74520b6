# One host with other keys kept `cluster down` from stopping any

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** The command exited 1, and every host ran on.

**Cause.** The first refusal was thrown.

**Fix.** Each host is dealt with by itself, and one that cannot be stopped is named, with status 5. A listing that fails is now trouble too, where it passed for "no run waits".

**Test.** `test_down_stops_the_other_hosts_though_one_has_other_keys`, in `tests/system/test_edited_cluster_file.py`.
