# A second sweep gave up on a busy cluster

**Found by** a model, in a check of sweeps.

**How it showed.** It saw idle hosts between the runs of the first, was refused three times, and exited 1.

**Cause.** It looked once for another run, and a refusal after that cost a try.

**Fix.** [A host's trouble costs no try](../sweep-retries.md#hosts-that-are-up-and-take-no-run). A refusal that comes before every host has agreed is a wait. A busy host is passed over if others will do.

**Test.** `test_sweeps_that_race_for_a_host_lose_no_try` and `test_a_host_that_has_another_run_is_passed_over`.

**Cost.** Nothing.
