# A sweep's table could not be read in chunks

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** `chunksize` raised ValueError. With `index_col`, names kept their guard and varied numbers stayed text.

**Cause.** [The earlier fix](python-table-chunksize.md) missed a second pass over the frame in `Sweep.table`. Neither pass saw the index.

**Fix.** One pass gives cells their meaning, in columns and the index, for a frame and for each chunk.

**Test.** `test_a_sweeps_table_is_the_same_in_chunks_and_with_an_index`, in `tests/system/test_python_package.py`.
