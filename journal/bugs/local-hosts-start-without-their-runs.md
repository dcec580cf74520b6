# Hosts on loopback started without their runs

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** `data` was edited, or was lost when the file was made anew. `cluster up` started the hosts empty, and exited 0.

**Cause.** A loopback host's folder was taken to be beside the file, so it was never noted.

**Fix.** The note of known hosts has `data`, and a folder that is not the default is passed on to a new file as that of any other host is.

**Test.** `test_an_edit_of_data_is_refused_until_the_folder_has_moved`, in `tests/system/test_edited_cluster_file.py`.
