# `cluster up --here` checked nothing

**Found by** a model, in a check of the operator's tools.

**How it showed.** It exited 0 over a damaged copy, also with `--verify`.

**Cause.** It returned as soon as the host listened.

**Fix.** It asks that host to check its store and restore its copies, and exits 5 if one stays damaged or missing. Hosts that have yet to be started are no trouble. The machine may have only the host's own key, so that key may ask for this. `--verify` is gone.

**Tests.** `test_up_here_mends_a_copy_or_says_that_it_cannot`, and `test_up_reads_every_copy_from_the_disk_itself[here]`.

**Cost.** `--here` waits for the check, and for up to 3 s for absent peers.
