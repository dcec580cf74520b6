# A sweep lost the files in `$TMPDIR` if that was `/dev/shm`

**Found by** a model, in an independent check of 0.5.0's clients.

**How it showed.** A file that a run left in `$TMPDIR` was not in its result, and the sweep exited 0.

**Cause.** Each endpoint's own `/dev/shm` was mounted over the overlay, and went with the run.

**Fix.** In that case the endpoints' `/dev/shm` folders lie in a layer, and are kept under their host names. Showing the overlay instead would have let endpoints share memory, which they do not under `skein run`. The price is that those files are on the store's disk.

**Tests.** `test_shared_memory_is_kept_if_it_is_the_temporary_folder` in `tests/system/test_sweep_scratch_as_files.py`.
