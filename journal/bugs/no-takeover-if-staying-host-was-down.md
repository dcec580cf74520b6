# Nothing was taken over if the host that stayed was down

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Three of four hosts left the file while the fourth was off. `cluster up` exited 0, and saved results could not be fetched.

**Cause.** Only running hosts were asked who had been in the cluster, and repair did not mind a result whose parts no host had.

**Fix.** A note among the keys has the hosts that the file has named. Heirs are started first, and are told whom to take over from. `up` ends by checking every result. See [Following the cluster file](../following-the-cluster-file.md).

**Cost.** `up` exits 5 for as long as a result is lost, until it is restored or removed.

**Test.** `test_results_are_taken_over_whatever_the_state_of_the_host_that_stays`, in `tests/system/test_dropped_hosts.py`. Also `test_a_result_that_a_host_has_taken_with_it_is_named`.
