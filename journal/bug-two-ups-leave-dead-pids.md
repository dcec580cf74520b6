# Two `cluster up` at once left the ids of dead processes

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** All hosts ran, but in nine tries of ten a pid file named the process that had lost the race, and in eight a command exited 1.

**Cause.** The id was written before the process had the data folder, and losing that folder to a twin counted as a failure.

**Fix.** The id is written once the process has the folder. If another has it, the host is running, which is what was asked for.

**Test.** `test_several_commands_may_bring_a_cluster_up_at_once` in `tests/system/test_cluster_changes.py`.
