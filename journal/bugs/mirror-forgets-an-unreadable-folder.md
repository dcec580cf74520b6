# A mirror deleted the files of a folder that could no longer be entered

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** Without root, an application gave `chmod -R 644`. Its lost host's result lacked those files, and `mirrored.csv` did not list them.

**Cause.** A look passed over what it could not read, and the sender took that for a removal.

**Fix.** A look keeps what the one before had in such a folder. A database is read with its journal and folder at one instant, and that reading now gives up at a mirrored file that it may not open.

**Test.** `test_a_mirror_keeps_the_files_of_a_folder_that_can_no_longer_be_entered` in `tests/system/test_store_without_root.py`, and `test_a_mirror_keeps_a_database_whose_folder_was_closed` in `tests/system/test_refused_access.py`.
