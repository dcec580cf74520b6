# Pings stamped in whole seconds lost their losses

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** A table of ten pings a second, with 30% lost, replayed with under 2% lost.

**Cause.** Pings that shared a stamp were put 1 ns apart, so their holes lasted nanoseconds.

**Fix.** [A log is its probes](../ping-logs-as-probes.md). Each ping is one step from its neighbours, as nearly as its stamp allows.

**Test.** `PingProbes.NumbersPlacePingsThatShareAStamp`.

**Cost.** Nothing.
