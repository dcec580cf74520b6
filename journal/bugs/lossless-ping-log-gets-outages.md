# A log of pings that lost none got outages

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** Under `trace_holes = "outage"`, a log that was stamped on arrival lost 2%, and one stamped in whole seconds 16%.

**Cause.** Every step over 1.75 times the median was a hole.

**Fix.** No hole lies between consecutive numbers in a column `icmp_seq`. Without that column, times alone cannot tell: steps of 1, 1, 1, 1 and 2 s are a pace of 1.2 s, or of 1 s with one ping in six lost. A column `seq` is not read, since a logger may number its rows.

**Test.** `RecordedTrace.NoHoleLiesBetweenAPingAndTheNext`.
