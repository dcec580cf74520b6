# A removed run can come back with a host that was out of the cluster

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** `up` added a dropped host again, and a run that had been removed meanwhile was listed as saved. It took one of these: the host had been dropped under 0.5.0, every other host had been replaced, or the file or the keys were new. The same came of an old disk, or of a missed `rm`, after every address had been edited.

**Cause.** Nothing on that host's disk ties it to the tombstone's roll, so its copy is taken for another cluster's.

**Fix.** None yet. Having every joining host obey was tried, and [deleted saved results](rejoined-halves-destroy-each-others-runs.md). For a store of 0.5.0 the two cases cannot be told apart. For the others a store could keep its former addresses, and a roll its hosts' forebears. Each deletes more, and was not built. A second `rm` removes the run.

**Test.** `tests/open_bugs/test_removed_run_returns.py`.
