# A run that never began made every `cluster down` exit 5

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](bug-down-passes-run-with-no-result.md) had caused it, and no release had it.

**How it showed.** A host was killed while a run was being set up. Each later `cluster down` said that the run was not saved, and advised restoring the stores.

**Cause.** Such a run leaves its scenario and no records. `down` had begun to name every run with no result.

**Fix.** It passes over a run of which no host has any record, since stopping the hosts can lose nothing of it.

**Test.** `test_a_run_that_never_began_is_not_named` in `tests/system/test_cluster_down.py`.
