# A ping log's spikes vanished

**Who found it.** A model, in an independent check of 0.5.1.

**How it showed.** A handover that held pings for 300 ms lasted 3 ms in the replay.

**Cause.** `ping -D` stamps a reply as it arrives, and each row held from its own time.

**Fix.** A delay holds from when its ping was sent, from scenario format 11: see [logs as they are stated](../logs-as-stated.md).

**Test.** `PingLog.OneSpikeShowsThatTimesAreOfArrivalWithoutNumbersToo`.
