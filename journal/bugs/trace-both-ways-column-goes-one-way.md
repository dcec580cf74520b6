# A trace's cell for both ways changed only one

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** After one `up_loss` cell, an outage of 5 s under `loss` lost 500 packets down and none up.

**Cause.** A direction that had once had its own value never read the other column again.

**Fix.** Each row is read by itself: a direction's own cell, or else that for both ways.

**Test.** `TraceFile.ACellForBothWaysChangesBothWhateverCameBefore`, in `tests/unit/model/scenario/trace_file_test.cc`.
