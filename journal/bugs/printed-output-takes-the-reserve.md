# Printed output took the room of the last records

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** An application filled the disk and printed 12 MB. The result was `incomplete`, with a healthy host down.

**Cause.** What waited in memory went into the part ahead of its end, whatever its size.

**Fix.** Unless a mirror is on another disk, only as much goes in as leaves half of the room, the shortest logs first. The run is `degraded` if any is left out. A first version forgot that, and its test caught a `valid` run with output missing.

**Test.** `test_what_is_printed_on_a_full_disk_leaves_room_for_the_last_records`, in `tests/system/test_failing_disk.py`.
