# A damaged working folder kept a host from starting

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The inode of `store/unsaved` or `store/open` was corrupt. The host did not start, so its sound results could be neither fetched nor handed over.

**Cause.** Both are listed at the start, and an error there was fatal.

**Fix.** One that cannot be read counts as empty. What must be written there still fails, with the cause.

**Test.** `test_a_host_gives_its_results_though_a_working_folder_cannot_be_read`.
