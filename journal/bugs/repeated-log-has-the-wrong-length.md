# A repeated log's round had the wrong length

**Who found it.** A model, in [a second look](../logs/second-look-at-0.6.0.md) at `trace_end = "repeat"`, before its release.

**How it showed.** A log of 20 s with a rate at 0 and 18 s repeated every 36 s, and held its last round trip for the difference. A log of `ping -D -O` gained its last reply's flight in each round. One whose empty last row came a little early lost that ping. A column that ended early held until the next round, in silence.

**Cause.** A round lasted until the latest of the columns' ends, or the last row's stamp. Trailing lost pings were rounded down.

**Fix.** A round ends when the first value after the log's last is due. A column that ends before that needs `trace_holes`. In a table of pings alone, the last row counts as the nearest ping.

**Test.** The cases of `TraceEnd` in `tests/unit/model/scenario/trace_log_test.cc`.
