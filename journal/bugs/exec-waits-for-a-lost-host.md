# `exec` waited for a host that the run had lost

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** On an endpoint whose stalled host was already `down`, it printed nothing for 31 s, and then failed.

**Cause.** The wait for a busy host did not ask whether the run still had that host.

**Fix.** After each unanswered call, `exec` asks the other hosts, and stops if they go on without that one. If no host that answers has a run, it still waits for a stalled one, which may have.

**Test.** `test_exec_ends_once_the_run_has_lost_its_hung_host`.
