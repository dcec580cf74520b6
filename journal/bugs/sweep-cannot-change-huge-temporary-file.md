# Without root, a sweep's run cannot change another user's huge temporary file

**Found by** a model, as what [an earlier fix](sweep-cannot-change-others-temporary-file.md) left.

**How it showed.** A write to root's file of 2 GiB in `/var/tmp`, which all could write, failed. The script went on with the old file.

**Cause.** The kernel will not copy such a file, and skein's own copies stop at 1 GiB and 10,000 entries.

**Fix.** None yet. With no bound, anybody's file could fill the store.

**Tests.** `tests/open_bugs/test_scratch_past_its_copies.py`.
