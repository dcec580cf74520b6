# A running host whose store had gone could not be taken out of the file

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** `cluster up` exited 5 with "cannot reach", though the host answered.

**Cause.** A takeover needs every host's listing, and a store that has gone refuses to give one.

**Fix.** Such a host has nothing to hand over, and is only stopped. `up` then names any saved run that is missing.

**Test.** `test_a_host_whose_store_has_gone_can_be_dropped` in `tests/system/test_dropped_hosts.py`.
