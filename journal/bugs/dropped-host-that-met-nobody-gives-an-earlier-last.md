# A dropped host that has met nobody since gives an earlier run as `last`

**Found by** a model, as the limit of [an earlier fix](dropped-host-gives-an-earlier-last.md).

**How it shows.** Of two hosts, one is cut off and taken out of the file. The other saves a run and dies. A client with its own copy of the former file and keys gets the run before as `last`.

**Cause.** That client and host see bit for bit what they would if the other host had only died, and `last` is promised then.

**Fix.** None yet. [Asking a run's own hosts](../a-runs-own-hosts.md) does not help, since they have no record of the later run. A lease that lapses would, but `last` would then fail whenever one machine had been down for that long.

**Test.** `test_a_dropped_host_that_has_met_nobody_gives_no_earlier_run_as_the_last`.
