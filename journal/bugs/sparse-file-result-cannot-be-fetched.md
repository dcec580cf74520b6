# A result with a sparse file could not be fetched

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** `fetch` wrote the holes as zeros until the disk was full. Saving read them too, at 2 s a GB.

**Cause.** Neither end knew of holes.

**Fix.** Pieces of only zeros are left out of the part, and pages of zeros become holes when a result is written, from old parts too. `SEEK_DATA` only speeds the reading up: what it reports depends on the page cache, and an object must have the same bytes each time that it is made.

**Cost.** Gaps between pieces are new in part format 7.

**Test.** `tests/system/test_sparse_output.py`.
