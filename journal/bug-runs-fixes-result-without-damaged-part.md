# `skein runs` fixed a result while a part was damaged

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](bug-saved-deserted-run-does-not-restore.md) had caused it, and no release had it.

**How it showed.** A machine crashed in a run, and one part was damaged later. `skein runs` warned of it, and wrote the run's one result without that part. A sound backup then added only a later revision.

**Cause.** The listing took the host's cut for an account of it, as `fetch` does for a user who asks.

**Fix.** It writes no result while any object of the run is damaged.

**Test.** `test_a_listing_fixes_no_result_while_a_part_is_damaged` in `tests/system/test_store_safety.py`.
