# `skein runs` fixed a result while its output waited for room

**Found by** an independent check run by a model (its `store-fixes` part), minutes after [the fix that caused it](bug-saved-deserted-run-does-not-restore.md). No release had it.

**How it showed.** An application wrote 30 MB on a disk with 20 MB to spare, and `skein run` was killed. `skein runs` said that the files could not be saved yet, and wrote the run's one result without them.

**Cause.** The listing looked for unfinished records, and not for unsaved output.

**Fix.** It writes no result while the run has output in `unsaved/`.

**Test.** `test_a_listing_fixes_no_result_while_its_output_waits_for_room` in `tests/system/test_store_safety.py`.
