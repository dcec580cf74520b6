# A sweep's run could not reach a socket that had been linked into place

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** ssh binds its control socket under one name, and links it to another. `skein run` reached it, and a sweep's run was refused.

**Cause.** No connection passes an overlay, so skein mounted the sockets that `/proc/net/unix` lists. That has only the first name.

**Fix.** skein no longer looks for sockets. The user names them in `inputs`, and [they are bound in place](../scratch-files-of-a-sweep.md#a-real-copy-in-place-of-the-overlays).

**Tests.** `test_the_files_and_sockets_that_inputs_names_are_in_reach`, in `tests/system/test_sweep_scratch.py`.
