# An edit of `port` left the host running out of reach

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** `cluster up` gave up after 36 s, and `cluster down` exited 0 while the host ran.

**Cause.** Both asked only at the new port.

**Fix.** Both also ask at the places that the file had. If a host's data folder is taken and its namesake answers at such a place, that one is stopped and the host is started.

**Test.** `test_a_host_goes_where_the_file_says_with_its_results`, in `tests/system/test_edited_cluster_file.py`. Also `test_down_stops_hosts_at_places_that_the_file_no_longer_has`.
