# A holder that died before a third host came up wrote another result

**Found by** a model, in an independent check of [the notes of disks](two-stale-holders-write-another-result.md), which had caused it for a one-host run.

**How it showed.** The run was saved on its own host and the latecomer. With those two disks missing, `fetch` gave an `incomplete` result as saved.

**Cause.** Hosts that were down were left out of the notes of disks.

**Fix.** Such a host is noted with the time at which it was found down. Its disk counts as lost if it turns up with a newer one, and not if it stays away. That compares two machines' clocks, and needs a file system that dates its files' making.

**Test.** `test_a_host_that_died_before_a_third_came_up_writes_no_other_result`.
