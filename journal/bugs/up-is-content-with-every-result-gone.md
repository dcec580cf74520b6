# `cluster up` exited 0 while every saved result was missing

**Found by** a model, in an independent check of the fixes to the operator's tools.

**How it showed.** It said nothing if the data disks were not mounted, if the hosts got other machines after a power cut, or if new keys came with a `data` elsewhere.

**Cause.** The note of saved runs was read only if some host had left the file, and was then overwritten. Only `up` and `down` added to it. And a host whose `data` lay elsewhere did not look for its earlier folder.

**Fix.** `up` always compares the note with what the hosts have, and keeps it while a run is missing. A run's client adds each run that it has saved. A host whose earlier folder has runs is not started in an empty `data` elsewhere.

**Cost.** After all disks were emptied on purpose, `up` exits 5 until the note is removed. A run that was saved without its client, or with another copy of the keys, is noted only by the next `up` or `down`.

**Test.** `test_up_names_saved_runs_for_as_long_as_no_disk_has_them` in `tests/system/test_edited_cluster_file.py`, and `test_over_ssh_new_keys_with_data_elsewhere_start_no_empty_twin` in `tests/system/test_new_cluster_file.py`.
