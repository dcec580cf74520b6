# A ping log forgot the outages at its ends

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** A log whose totals read `100 packets transmitted, 40 received` replayed with no loss.

**Cause.** Ping's heading and totals were skipped, so only `-O` could tell of pings before the first reply and after the last.

**Fix.** [A log is its probes](../ping-logs-as-probes.md). A run with a heading counts from 1, and its totals give its last number.

**Test.** `PingProbes.EveryFormOfLogGivesItsLinkBack`.

**Cost.** A log whose lines were cut, but whose heading and totals were kept, is refused.
