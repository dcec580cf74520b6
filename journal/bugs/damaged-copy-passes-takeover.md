# A damaged copy counted in a takeover

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** One bit had rotted on the host that stayed. `cluster up` stopped the host with the only sound copy.

**Cause.** The takeover went by listings, which read only each file's ends.

**Fix.** Every host reads all of its objects first, and what an heir takes is checked against its digest.

**Cost.** A takeover reads each store once more.

**Test.** `test_results_are_taken_over_whatever_the_state_of_the_host_that_stays`, in `tests/system/test_dropped_hosts.py`.
