# An uplink's rate of 0 hid the hole that followed in the downlink

**Who found it.** A model, as a lead from reading the code on the way to 0.5.1.

**How it showed.** A log had a row with an uplink of 0 and a downlink of 50 Mbit/s, and then lacked four rows. With `trace_holes = "outage"` the downlink lost nothing there. Without it, nothing was said.

**Cause.** No hole follows a row that says that the link is down, and one direction was enough to say so.

**Fix.** From scenario format 10, a row says so only if no direction with a rate, a loss or a delay of its own still works.

**Test.** `RecordedTrace.AHoleMayFollowARowInWhichOnlyOneDirectionIsDown`.
