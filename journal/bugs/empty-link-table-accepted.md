# An empty table of links gave no warning

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** A file of 0 bytes changed no link, in silence.

**Cause.** The reader returned early.

**Fix.** It warns. A generated table may rightly have no rows, so it is not refused.

**Test.** `tests/system/test_empty_link_table.py`.
