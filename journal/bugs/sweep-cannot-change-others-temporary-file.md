# Without root, a sweep's run cannot change another user's temporary file

**Found by** a model's reading of the manual's limits, and confirmed.

**How it showed.** `echo new >FILE; cat FILE` printed the old text, for a file in `/var/tmp` that root owned and all could write. The application's standard error had "Value too large for defined data type", and the run counted.

**Cause.** In a user namespace, an overlay cannot copy a file whose owner or group it does not know. So skein [copies those beforehand](../scratch-files-of-a-sweep.md#what-an-overlay-does-not-do-by-itself).
In the temporary folders it leaves out other users' files and the user's own large ones, and looks at only the 10,000 shallowest entries.

**Fix.** None yet for the temporary folders. To copy everything there would let another user's large file slow or refuse every sweep, and to share such files would let runs see each other's writes. Keep such a file in the scenario's folder.

The scenario's folder had the same limit of 10,000 entries, and is now searched whole. A sweep already looks at all of it twice a run, unless `--ignore` says otherwise. With that option, a huge folder now costs each run one such look, which was not timed.

**Tests.** `tests/open_bugs/test_scratch_without_root.py`. For the scenario's folder, `test_a_run_may_change_anothers_file_deep_in_the_users_own_folder` in `tests/system/test_sweep_scratch.py`.
