# `cluster down` waited for minutes while runs were being refused

**Found by** a model that ran the newest tests on a busy machine, to find those that fail now and then.

**How it showed.** With two shell loops of `skein run` going, `cluster down` took 95 s to stop hosts whose only run had been saved after 2 s. With twelve loops it did not return.

**Cause.** It waits until no client holds a host, so that each gets its files. A client takes its hold before its run is refused, so the command needed a look at every host that fell between all the clients' tries. [The earlier fix](bug-down-is-barred-by-refused-run.md) had mended only the hosts' side.

**Fix.** Once it has barred runs, it waits only for the clients that it saw at its first look, and for those of runs that a host has been in.

**Test.** `test_runs_that_are_being_refused_keep_no_host_up[12]` in `tests/system/test_cluster_down.py`.

**Cost.** None.
