# Nothing was taken over from hosts that were started by hand

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With hosts started by `--here` or systemd, `cluster up` asked only for a restart of the one that stayed, and then exited 0 without the results.

**Cause.** Such hosts' files were passed over in the search for dropped hosts, since they may have other addresses.

**Fix.** Every file counts, and each address in it is asked. One that turns out to reach a present host is recognised by its process. A dropped host is stopped however it was started, as `cluster down` always did.

**Test.** `test_results_are_taken_over_whatever_the_state_of_the_host_that_stays`, in `tests/system/test_dropped_hosts.py`.
