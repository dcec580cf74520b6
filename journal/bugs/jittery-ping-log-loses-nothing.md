# A jittery log of pings lost nothing

**Who found it.** A model, in an independent check of 0.5.1.

**How it showed.** A log that lacked 243 of 6,100 sequence numbers lost no packet with `trace_holes = "outage"`.

**Cause.** Times of arrival made its steps uneven, and sequence numbers were used only to rule holes out.

**Fix.** A missing number is a hole, from scenario format 11: see [logs as they are stated](../logs-as-stated.md).

**Test.** `PingLog.EachPingHasItsOwnFateFromWhenItWasSent`.
