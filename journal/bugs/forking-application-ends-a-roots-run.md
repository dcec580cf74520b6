# An application that forked to the limit ended a run of root's

**Found by** a model, in a check of runs at their limits.

**How it showed.** In a cgroup with 250 tasks, Ctrl-C ended the client with "Resource temporarily unavailable", and no result was written. With a lead on two hosts, the first host left the run as it looked for a new cut.

**Cause.** skein keeps threads back for itself by a lower `RLIMIT_NPROC` for applications, which does not bind root. A stop needed new threads in the client and the host, and so did each search for a cut.

**Fix.** The client also sends its stop over the connection that it already has, and tries again later whatever it has no thread for. A search with no thread is left out, which costs only balance. A cgroup for the applications was not tried, since containers seldom allow one.

**Test.** `test_ctrl_c_stops_a_run_whose_client_and_host_can_start_no_thread`.

**Cost.** None.
