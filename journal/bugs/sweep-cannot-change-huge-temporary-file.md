# Without root, a sweep's run cannot change another user's huge temporary file

**Found by** a model, as what [an earlier fix](sweep-cannot-change-others-temporary-file.md) left.

**How it showed.** A write to root's file of 2 GiB in `/var/tmp`, which all could write, failed. The script went on with the old file.

**Cause.** The kernel will not copy such a file, and skein's own copies stop at 1 GiB and 10,000 entries.

**Fix.** The overlays are gone: a run has [a real copy, and empty temporary folders](../scratch-files-of-a-sweep.md#a-real-copy-in-place-of-the-overlays).

**Before that.** With no bound, anybody's file could fill the store.

| weighed, and not built | |
|---|---|
| [Try the run again](sweep-maps-stale-temporary-file.md) with a copy of the file that it wanted | A refused write leaves nothing in the layer that names the file |
| A sparse stand-in, and another try if it is opened | A program that only reads would get zeros, and could pass them on to a folder that runs share |
| A copy of the file's attributes alone, with `metacopy=on` | The kernel refuses that option in a user namespace |
| A lease on the file, and a copy when a writer breaks it | Only the file's owner, or root, may take a lease |
| A warning whenever such a file has no copy | Anybody's file would put it on every sweep of the machine |

**Tests.** `test_a_run_may_use_the_name_of_another_users_huge_temporary_file`, in `tests/system/test_sweep_scratch_as_files.py`.
