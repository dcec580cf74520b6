# Two tests looked at the wrong instant

**Found by** a whole run of CI.

**How it showed.** One test's teardown raised `ProcessLookupError`. `test_a_late_views_counters_have_no_losses_without_their_deliveries` read a counter of 0.

**Cause.** The tests listed processes with a glob for `/proc/*/environ`, which raises if a process ends between the listing and its `stat`. The other test read the counter as soon as the pair was shown, which can be before any row from after the loss has come.

**Fix.** The glob is for the folders alone, here and in one more test. The test waits for its first counted loss, and keeps its assertions.

**Test.** Those tests.

**The same again.** `test_output_outlives_every_process` once found its run still going, on a busy machine. It had waited until no process had the test's environment, which a dying process loses before its locks. It now waits for each process to end.
