# Two holders that died in a one-host run can write another result for it

**Found by** a model, while fixing [the same with one holder](stale-mirror-writes-another-result.md).

**How it showed.** Both holders were killed, and the run ended on its own host and a fourth. With those two disks empty, `fetch` gave an `incomplete` result as saved. The saved one outranks it once either disk is back.

**Cause.** The holders' disks are just as a power cut would have left them, after which the run is owed a result.

**Fix.** Holders' votes no longer add up. Each holder, and each host of a run, notes the identity of every answering host's disk. A holder adds those that come up later. If no host of the run outlived the one whose disk is lost, a result is written only if every noted disk outside the run is in sight. A run on two hosts of four had the same bug.

Comparing a disk's age with the run's start needs no note, but trusts two machines' clocks. Noting hosts that are down would let one long-dead machine withhold the results of later runs.

**Cost.** After a power cut, a run that has lost one host's disk stays `not saved` if any other disk of the cluster is lost too. That cannot be told from the case above. `fetch --revision latest` reads it.

**A fault of that fix.** It [left hosts that were down out of the notes](lone-stale-holder-writes-another-result.md) altogether.

**Test.** `test_hosts_that_died_first_write_no_other_result` in `tests/system/test_lost_holders.py`.
