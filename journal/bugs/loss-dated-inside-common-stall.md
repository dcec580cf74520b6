# A loss was dated inside a stall of every host

**Who found it.** A model, in an independent check of 0.5.0's fixes.

**How it showed.** All hosts stalled, and one woke too late. The result said that the others lost it at 3.0 s. They stood still until 6.0 s, and gave it up at 8.3 s.

**Cause.** A host that wakes to find itself given up dates that at `host_timeout` into its stall. The result took the earliest of all dates.

**Fix.** That guess counts only if no peer recorded the loss.

**Test.** `test_a_host_that_wakes_too_late_is_not_lost_while_the_others_stand_still`.
