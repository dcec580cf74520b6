# Pings in flight became an outage with no end

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** A lossless log of `ping -D -O`, ended by Ctrl-C, killed the link for the rest of the run under `trace_end = "hold"`.

**Cause.** Every ping after the last reply counted as lost.

**Fix.** [A log is its probes](../ping-logs-as-probes.md). One that was younger than the longest round trip when its run ended is left out.

**Test.** `PingProbes.EveryFormOfLogGivesItsLinkBack`.

**Cost.** An outage at the end is shorter by up to that round trip.
