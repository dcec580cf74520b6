# On an endpoint, `skein status` denied the run that it was in

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** In the shell of `skein exec`, `status` exited 0 with `running` false, while `runs` listed the run. `stop` and `event` advised `--cluster`.

**Cause.** A run without a cluster listens on the machine's loopback. An endpoint has its own, and a closed port was taken for a run that had ended.

**Fix.** The run notes its network namespace. From any other, these commands exit 1 and say that it is under way but out of reach.

**Test.** `test_a_run_is_not_denied_on_its_own_endpoint` in `tests/system/test_commands.py`.
