# `cluster down` said nothing of a run whose hosts had all crashed

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** All three hosts were killed in a run, and two came back. `cluster down` exited 0, though the run had no result.

**Cause.** It settled an earlier run only if some host had finished its part.

**Fix.** It settles every run that has no result, and names each that cannot get one.

**Test.** `test_a_run_whose_hosts_all_crashed_is_named_while_one_is_away` in `tests/system/test_cluster_down.py`.
