# A sweep's run could not walk a folder with the store in it

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With the scenario in the home folder, `find .` failed with "Too many levels of symbolic links". It also listed the layers of the runs beside it.

**Cause.** The layers are in the store, and so were in sight through the overlay. The kernel answers `ELOOP` when an overlay is asked for its own layer.

**Fix.** If an overlay covers the store's folder of runs under way, an empty folder is mounted on that, with only the run's own output in it. Hiding just the run's own layers would have left other runs' files in sight, and folders that only root can list.

**Tests.** `test_a_folder_with_the_store_in_it_can_be_walked` in `tests/system/test_sweep_scratch_as_files.py`.
