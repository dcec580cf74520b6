# A log's first unanswered pings made no outage beside a rate

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** 4 s without round trips at a log's start lost nothing under `"outage"`, though they did without the column of rates.

**Cause.** [The search among pings](unanswered-pings-beside-a-rate-vanish.md) began at the first answer.

**Fix.** It begins at the first row.

**Test.** `RecordedTrace.TheFirstPingsMayGoUnansweredBesideARate`.
