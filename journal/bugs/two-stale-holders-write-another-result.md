# Two holders that died in a one-host run can write another result for it

**Found by** a model, while fixing [the same with one holder](stale-mirror-writes-another-result.md).

**How it showed.** Both holders were killed, and the run ended on its own host and a fourth. With those two disks empty, `fetch` gave an `incomplete` result as saved. The saved one outranks it once either disk is back.

**Cause.** The holders' disks are just as a power cut would have left them, after which the run is owed a result.

**Fix.** None yet, and none was tried. Every other host would have to show that it still has the disk that it had during the run.

**Test.** `tests/open_bugs/test_two_stale_holders.py`.
