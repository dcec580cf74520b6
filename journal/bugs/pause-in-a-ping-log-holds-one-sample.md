# One ping stood for a minute in which none was sent

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** A log with a mean round trip of 53 ms replayed as 241 ms, since a spike came just before the logger slept.

**Cause.** With sequence numbers, only a missing number made a hole.

**Fix.** [A log is its probes](../ping-logs-as-probes.md). Time that no probe stands for is a pause. It needs `trace_holes`, and then has the log's median delay and share of loss.

**Test.** `PingProbes.APauseIsNeitherAnOutageNorItsLastPing`.

**Cost.** A log with a pause and no loss now needs `trace_holes`.
