# Two logs that were merged by time became outages

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** A rate and a ping came once a second, in rows 200 ms apart. With `trace_holes = "outage"`, 60% of the packets were lost, though no row was missing. Without it the file was refused.

**Cause.** The search for a lossy log's pace took steps of 0.2 and 0.8 s for a pace of 0.2 s, with three rows in five missing.

**Fix.** From scenario format 10, if over a fifth of the rows with values lack the fullest column, that column's own pace is used, where it gives fewer holes. It is not used otherwise, since a typed table with sparse cells would then be refused for holes that it did not have before.

**Test.** `RecordedTrace.TheStepsBetweenTwoLoggersRowsAreNoHoles`.
