# A looped ping log kept only its first run

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** One run of ping at 40 ms and three at 300 ms, back to back in one file, replayed as 40 ms throughout, under `valid`.

**Cause.** A number that fell within 1 s was taken for a late reply, and then dropped as a duplicate.

**Fix.** [A log is its probes](../ping-logs-as-probes.md). Runs are parted by ping's own headings. Without those, a ping that left after a reply had come is a later one than that, whatever its number.

**Test.** `PingProbes.EveryFormOfLogGivesItsLinkBack` and `PingProbes.EachRunMayHaveOnePing`.

**Cost.** Nothing.
