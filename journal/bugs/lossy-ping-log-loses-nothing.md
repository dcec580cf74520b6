# A log of pings that lacked 40% of its rows lost nothing

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** With `trace_holes = "outage"`, a log that lacked 25% of its rows lost 25% of packets. One that lacked 40% lost none, with no warning.

**Cause.** A log's pace was its median step, and only if two thirds of the steps were near that.

**Fix.** If nine steps in ten are near multiples of a shorter step, and that one is at least half as common as any multiple, it is the pace. Formats before 9 warn.

**Not chosen.** To do this for every table. One of rates in whole seconds, with a row for each change, looks the same. So it needs round trips, or `trace_holes = "outage"`.

**Test.** `RecordedTrace.ALogOfPingsLosesAsMuchAsItLacks`.
