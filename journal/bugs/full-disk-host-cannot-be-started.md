# A host with a full disk could not be started over ssh

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** So `skein rm` could not make room there.

**Cause.** The file and keys were always unpacked anew.

**Fix.** They are unpacked only if their checksum differs from that of the ones there.

**Test.** `test_a_host_starts_over_ssh_on_a_full_disk`, in `tests/system/test_edited_cluster_file.py`.
