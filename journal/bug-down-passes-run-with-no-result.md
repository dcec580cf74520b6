# `cluster down` passed over a run that had no result

**Found by** an independent check run by a model (its `history` part).

**How it showed.** After every disk had filled, or two had been lost, `runs` had a run as `not saved`. With every host answering, `cluster down` printed nothing and exited 0.

**Cause.** It looked for runs whose result was unknown or short of copies. With every host in sight, a run with no result has a third standing.

**Fix.** It tries to save those too, and names each that it cannot.

**Test.** `test_a_run_that_can_get_no_result_is_named_though_every_host_answers` in `tests/system/test_cluster_down.py`.

**Cost.** Each `cluster down` exits 5 until such a run is restored or removed. That includes a run that was saved on disks which are away, since the hosts cannot tell it from one whose disks were lost. Two tests that expected 0 there now expect 5.
