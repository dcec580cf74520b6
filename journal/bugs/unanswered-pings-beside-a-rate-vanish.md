# Unanswered pings beside a rate made no outage

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** A log had round trips and rates. 35 s of 60 without a round trip lost no packet under `trace_holes = "outage"`, and gave no warning.

**Cause.** A row with any value counted as working. If most rows lacked a round trip, it was taken to be measured less often.

**Fix.** The round trips are searched for holes by themselves, at their own pace. Under `"outage"` those are outages. Otherwise the row before holds, as the manual says, and there is a warning.

**Test.** `RecordedTrace.PingsHaveTheirOwnHolesBesideARate`.
