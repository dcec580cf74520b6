# Rows with a rate of 0 made every gap between pings an outage

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** A log had ten rates and one ping a second, and 1.5 s at a rate of 0. Nine packets in ten were lost throughout.

**Cause.** [The fix for pings' own holes](unanswered-pings-beside-a-rate-vanish.md) kept rows in which the link is down, since no hole follows them. They then set the pings' pace.

**Fix.** Only rows with a round trip set it.

**Test.** `RecordedTrace.RowsWithNoRateDoNotSetThePaceOfPings`.
