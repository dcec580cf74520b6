# A power cut in a run's first second, with one lost disk, left no result

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** `fetch` exited 5 for good, saying that the store lacked that host's records.

**Cause.** Mirrors are synced once a second, so nothing was left of that host. Hosts wrote no result without an account of each, since the rest might be in a backup.

**Fix.** They do without it if [the witnesses' notes](two-stale-holders-write-another-result.md) show that just one disk is lost, and something shows that the run began. The result is `incomplete`.

**Limit.** If the first host's disk is lost before any records or holder's note are synced, the run cannot be told from one that was refused. It stays `not saved`, and has nothing to read.

**Test.** `test_a_power_cut_before_the_mirrors_are_synced_and_one_lost_disk_leave_a_result`.
