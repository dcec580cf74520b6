# New keys started hosts empty if their folder moved after a failed `up`

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The cluster's folder was deleted and made again, with new keys. `up` reached no machine, and the folder was then moved. The next `up` took the hosts for a second cluster, and exited 0. The results stayed in the old data folders, which it named.

**Cause.** In a folder that is made again, only the path shows that the new keys replace the old.

**Fix.** The keys' folder notes each path at which `up` has been tried. Those that are gone count too, until an `up` succeeds. Keeping them for good was rejected: a second cluster may be made there later.

**No bug.** If the new keys were never tried at the old path, nothing links the two. That is a second cluster, as the manual says.

**Test.** `test_new_keys_get_their_folders_though_the_file_moves_after_an_up_that_failed`.
