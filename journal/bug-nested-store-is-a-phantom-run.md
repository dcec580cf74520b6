# A backup that was put into a store whole was listed as a damaged run

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** With a copy of a whole `store` in `runs/`, `skein runs` listed a run `store`, `cluster up` exited 5, and `rm last` refused. A backup that was named for its date, time and host restored nothing.

**Cause.** Any folder was taken for a run, and any file in it for an object. And a name that began like an id was not looked into.

**Fix.** Only the whole form of an id marks a run's folder. Any other that has folders within is a backup, and is not listed.

**Test.** `test_a_backup_that_is_put_into_a_store_whole_is_no_run` in `tests/system/test_store_safety.py`.
