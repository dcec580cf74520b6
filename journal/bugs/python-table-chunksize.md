# `table(name, chunksize=5)` raised AttributeError

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** So did `iterator=True`.

**Cause.** Whatever pandas returned was taken for a frame.

**Fix.** A reader is returned as it is, and each chunk loses its spreadsheet marks as a whole table does.

**Test.** `test_a_table_can_be_read_in_chunks`, in `tests/system/test_python_package.py`.
