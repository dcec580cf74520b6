# One very long path kept all of a host's output from the result

**Found by** a model's reading of the code.

**How it showed.** An application made folders 4,000 bytes deep. The run was `degraded`, and none of that host's output was stored: "File name too long". With a slightly shorter path it was stored, but `fetch` failed for a long `--out`.

**Cause.** A system call takes 4,096 bytes of a path, and skein named each file by its whole path.

**Fix.** `ShortPath` opens the folders of a long path in stages, and names the rest through `/proc/self/fd`. Output is read, mirrored, written and checked by those names.

**Test.** `tests/system/test_long_output_paths.py`.

**Cost.** None for a path of up to 3 KiB.
