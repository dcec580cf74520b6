# `exec` outlived the run of a host that hung

**Who found it.** A model, trying to break that fix before its release.

**How it showed.** The run lost a hung host, ended and was saved. `skein exec` on that host's endpoint waited for good.

**Cause.** [The fix for stalls](stall-within-timeout-ends-exec.md) made it wait for as long as the host's machine took calls. It never asked the others.

**Fix.** Each time that its host fails to answer, it asks the run's other hosts. It gives up if one has that host down, or is done with the run.

**Test.** `test_exec_ends_once_the_run_has_lost_its_hung_host`.
