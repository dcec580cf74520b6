# A holder that died in a one-host run wrote another result for it

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** A holder was killed in mid-run, and the run was saved on the other two hosts. Those then started without their disks. `fetch` exited 0 with 97 rows for 237.

**Cause.** [Any disk that had mirrored the run](one-host-run-with-failed-disk-has-no-result.md) vouched that it was not saved, though its host had not seen the end.

**Fix.** That takes two such disks, so that a power cut with one lost disk still leaves a result. One vouches alone only if the run's host said goodbye, or hung up and was then found in no run, or if the cluster has no third host.

**Cost.** If a run's only host falls silent for good and a holder's disk is lost too, the run can stay `not saved`. The last holder cannot tell that from having been cut off. `fetch --revision latest` reads it.

**The limit.** With four hosts or more, two such holders still could. [Notes of disks](two-stale-holders-write-another-result.md) have since replaced the counting of holders.

**Test.** `test_a_holder_vouches_alone_only_if_it_outlived_the_run` in `tests/system/test_lost_holders.py`.
