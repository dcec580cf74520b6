# After the cluster's folder was renamed, replaced hosts were left running

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The folder was renamed and brought up. Its hosts were later replaced, and neither `up` nor `down` stopped them.

**Cause.** A host is another cluster's if it was started from another path. The note kept only the file's latest path, and a rename restarts no host.

**Fix.** The note keeps each former path for as long as no file is there.

**Test.** `test_hosts_are_still_stopped_after_the_clusters_folder_has_been_renamed`.
