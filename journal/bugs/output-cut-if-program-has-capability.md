# Without root, a program with a capability lost output

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Of 2,000,000 bytes from Node.js after `setcap`, the result had 65,536, under `valid`.

**Cause.** Such a process is not dumpable, so its `/proc/PID/fd` belongs to the machine's root. Init took the refused look for another file, and let the pipe become non-blocking.

**Fix.** It then reads the inode from `fdinfo`, which from Linux 5.14 goes by the right to trace. If it still cannot tell, the descriptor stays blocking.

**Test.** `test_a_program_that_is_not_dumpable_loses_nothing_and_keeps_its_own_pipes` in `tests/system/test_standard_streams.py`.
