# Output with a gap in its middle was said only to lack its end

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application printed 30 MB on a full disk, and more once there was room. Its host was then killed. The file had its first and last lines and lacked 1.76 million between them, but the result said only that it "may lack its end".

**Cause.** A gap was reported when the host ended its run, which a host that dies never does.

**Fix.** Each gap is marked where it is, by the line `skein: output is missing here, because the disk refused it`. That reaches the disk before any later output. If the host dies, that line is the only report of the gap.

**Test.** `test_a_gap_in_the_output_is_marked_in_the_file` in `tests/system/test_standard_streams.py`.

**Cost.** Such a file has a line that its program did not print.

**Failed tries.** These were weighed, and not built. To keep nothing after a gap would lose the program's last lines, which often hold its result. To name the application in the summary needs a new record, which the full disk would refuse too.
