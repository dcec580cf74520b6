# A stall that the run rode out ended `exec` and `attach`

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A host stood still for 10 s of a `host_timeout` of 30 s. Both commands exited 1 after 7 s, which killed the command and unplugged the namespace.

**Cause.** They gave a silent host a fixed time.

**Fix.** They wait for as long as the host's machine takes calls, as `skein run` does, and otherwise for the run's `host_timeout`. They stop waiting [once the run has lost that host](exec-outlives-a-hung-hosts-run.md). After a signal from the user that nothing has come of, they give up as before, so Ctrl-C still ends them.

**Test.** `test_exec_outlasts_a_stall_that_the_run_rides_out`.
