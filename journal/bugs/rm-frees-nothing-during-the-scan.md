# `rm` freed no room during the scan

**Found by** a model, in a check of the operator's tools.

**How it showed.** On full disks, `rm` of a large result exited 0 and the next run was still refused.

**Cause.** The scrubber kept its file open between slices.

**Fix.** It closes the file after each slice, and goes on only if the same file is still there.

**Tests.** `Scrubbing.HoldsNoFileOpenBetweenSlices`.

**Cost.** None.
