# Without root, a sweep kept untouched files that their owner cannot read

**Found by** a model, in an independent check of [the early copies of read-only files](sweep-maps-stale-temporary-file.md).

**How it showed.** A file of mode 000 and a program of mode 111 were in every run's `apps/scratch@0/`, though no run had changed them.

**Cause.** They were copied with the user namespace's capabilities. The host has none, so at the end it could not read the copies, and took them for changed. A file of mode 200 had met that before.

**Fix.** A file that its owner cannot read is not copied beforehand.

**Test.** `test_untouched_files_that_their_owner_cannot_read_are_not_kept` in `tests/system/test_sweep_scratch_as_files.py`.
