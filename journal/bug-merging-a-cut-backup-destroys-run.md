# The manual's command put a cut backup over a sound store

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A backup met a full disk, and was later merged as the manual said. `cp` put its cut file over the store's sound one, and the run was gone. Merging a sound backup also failed 15 of 150 fetches beside it.

**Cause.** The manual's commands copied over files, in both directions.

**Fix.** Each backup goes into a new folder, and is merged by putting that folder into `runs/`. The store then checks each object, and replaces no sound one.

**Not done.** Read-only objects would stop the old command for an ordinary user, but not for root, and would make it fail on every sound backup.

**Test.** `test_the_manuals_commands_let_no_cut_backup_spoil_a_store` in `tests/system/test_store_safety.py` runs the commands as the manual has them.
