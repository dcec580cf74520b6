# `skein exec` ignored its caller's environment

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** On one machine, `CODEC=new skein exec home -- printenv CODEC` printed the value that `skein run` had. With another `PATH` in the second terminal, it ran another program of that name.

**Cause.** The request had only `TERM` and `PWD`, which the host laid over the run's environment.

**Fix.** A host on this machine gets the caller's whole environment, and uses it in place of the run's. That is decided for the host that has the endpoint, so another machine still gets only `TERM`.

**Test.** `test_a_command_has_its_callers_environment` in `tests/system/test_exec_edges.py`.

**Cost.** A command no longer has a variable that was set only for `skein run`.
