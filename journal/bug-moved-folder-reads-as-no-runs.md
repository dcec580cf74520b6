# Hosts whose folder had moved said that there were no runs

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** After `cluster up --dir ../lab` from a folder that was later removed, `runs` listed nothing and exited 0, and `fetch` said that there was no such run. So it was after the lab's folder was renamed.

**Cause.** The hosts' paths kept their `..`, and so led through the caller's folder. A store whose own folder was missing was listed as an empty one.

**Fix.** A cluster file's folder that has `..` is resolved once. A store whose folder has gone refuses to be listed, and says so.

**Test.** `test_hosts_do_not_depend_on_the_folder_that_they_were_started_from` and `test_hosts_whose_stores_were_moved_do_not_deny_their_runs` in `tests/system/test_store_safety.py`.

**Cost.** A host whose data folder is deleted while it runs must be restarted, and commands that it answers exit 1 until then. It used to make the folder again.
