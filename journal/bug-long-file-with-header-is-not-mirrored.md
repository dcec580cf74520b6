# A long file whose header was rewritten lost most of its mirror

**Found by** a model's reading of the code.

**How it showed.** Python's `wave` module rewrites the header at each write. While it recorded, the mirrors never had more than the file's first MiB, so that was all that a dead host left.

**Cause.** A change in a file's first 2 KiB made it start anew, and a turn sends 1 MiB. A change in the middle of such a file was never noticed.

**Fix.** The sender keeps a digest of each 4 KiB that it has sent, and patches the pages of a file of over 1 MiB. The 64 KiB at each end are compared at each change, and the rest in turn, at up to 10 MiB/s for a file.
The file starts anew only if it was replaced, shrank, or differs at a quarter, a half and its end.

**Test.** `test_a_long_file_whose_header_is_rewritten_at_each_write_is_mirrored` in `tests/system/test_mirrored_output.py`, and `FileTailTest.ALongFile*` and `AChangeInTheMiddleOfALongFileIsFound`.

**Cost.** For each mirror, up to 20 MiB/s of reading while long files change, and 2 MB of memory for each GB. A change in a long file's middle reaches the mirror later than those at its ends.
