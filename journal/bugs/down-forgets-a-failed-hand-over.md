# `cluster down` forgot the runs of hosts that had not handed over

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** `up` refused to stop replaced hosts, and `down` stopped them. The next `up` exited 0 without their saved run.

**Cause.** `down` noted the runs that the first host listed. That was a new one, which knew nothing of the old.

**Fix.** `down` also notes the runs of the hosts that are leaving. [Each run's client](up-is-content-with-every-result-gone.md) does so too.

**Test.** `test_down_notes_the_runs_of_hosts_that_have_not_handed_over` in `tests/system/test_dropped_hosts.py`.
