# Without root, a sweep's run could not change another user's temporary file

**Found by** a model's reading of the manual's limits, and confirmed.

**How it showed.** `echo new >FILE; cat FILE` printed the old text, for a file in `/var/tmp` that root owned and all could write. The application's standard error had "Value too large for defined data type", and the run counted.

**Cause.** In a user namespace, an overlay cannot copy a file whose owner or group it does not know. So skein [copies those beforehand](../scratch-files-of-a-sweep.md#what-an-overlay-does-not-do-by-itself).
In the temporary folders it left out other users' files, and any over 4 MiB.

**Fix.** Every such file that the user may write is copied, up to 1 GiB for a folder. Small files have room of their own besides, so somebody's large one cannot crowd them out.
We had held back because such a file slows every run. But that costs only time, and a refused write gave a wrong answer. Sharing the files would let runs see each other's writes.

**What is left.** A write still fails past that size, or below the 10,000 shallowest entries. Those bounds keep other programs' files from stopping a sweep.

The scenario's folder had the same limit of 10,000 entries, and is now searched whole. A sweep already looks at all of it twice a run, unless `--ignore` says otherwise. With that option, a huge folder now costs each run one such look, which was not timed.

**Tests.** `test_a_run_may_change_another_users_file_in_a_temporary_folder` in `tests/system/test_sweep_scratch_as_files.py`. For the scenario's folder, `test_a_run_may_change_anothers_file_deep_in_the_users_own_folder` in `tests/system/test_sweep_scratch.py`.
