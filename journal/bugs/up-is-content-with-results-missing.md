# `cluster up` exited 0 with saved results missing

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** A new file had two of six hosts, and some results had no copy on those.

**Cause.** Repair minded only the objects that some host listed.

**Fix.** `up` ends by checking that every result's parts are there.

**Test.** `test_a_result_that_a_host_has_taken_with_it_is_named`, in `tests/system/test_dropped_hosts.py`.
