# A log or a track that ended before the run held in silence

**Who found it.** A model, in an independent check of 0.5.1.

**How it showed.** A log of 30 s ended in a dip to 2 Mbit/s, which held for the run's other 90 s.

**Cause.** Holes were looked for only between rows.

**Fix.** Such a file is refused, unless `trace_end` or `track_end` says to hold or repeat it, from scenario format 11: see [logs as they are stated](../logs-as-stated.md).

**Test.** `TraceEnd.*` and `TrackEnd.*`.
