# A host that was stopped in mid-run wrote a second result

**Found by** a model, in an independent check of [the fix for stopped holders](stopped-holder-vouches-for-a-live-run.md).

**How it showed.** One of a run's two hosts got SIGTERM. The run was saved on the other and on a third. With those disks missing, `fetch` gave an `incomplete` result as saved.

**Cause.** A lost disk outside the run counted only if no host of the run had a whole part. A host that is stopped leaves one, though it does not outlive the others.

**Fix.** That exception is gone, as the manual always had it. So a deserted run that has lost one of its disks, and one outside, is read only with `--revision latest`.

**Test.** `test_a_host_that_was_stopped_in_the_run_writes_no_other_result`.
