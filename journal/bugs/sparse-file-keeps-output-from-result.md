# After a crash, one sparse file kept all output out of the result

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Every command said "No space left on device", on a disk that was 99% empty.

**Cause.** The rescue added up the files' lengths to see whether they would fit.

**Fix.** It counts the blocks that they take. If those are too many, it finds out what they come to when stored, which also covers a file that was filled with zeros.

**Test.** `tests/system/test_sparse_output.py`.
