# A pause beside lost pings became an outage

**Found by** a model, in a test of that reader.

**How it showed.** Two real runs of ping had a sleep of 11 s between them, and an outage of 4 s at the start of the second. That replayed as an outage of 15 s. With fewer lost, the pause was found, but the outage came before it.

**Cause.** [The new reader](../ping-logs-as-probes.md) numbered probes on through the runs, and then forgot which run a lost one was in.

**Fix.** Lost probes stay next to their run's replies. Its totals give their step, since ping may slow down in an outage.

**Test.** `PingProbes.ALostPingStaysWithItsRun`.

**Cost.** Nothing.
