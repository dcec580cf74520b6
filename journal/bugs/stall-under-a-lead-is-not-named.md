# A stall that outlasted the lead was not named

**Found by** a model, in a check of runs at their limits.

**How it showed.** Under a lead of 1 s, a host without the front was stopped for 4 s. The result had no stall and named no host, and its advice was to add cores.

**Cause.** Such a host recorded no stalls, so that one which the lead hid would not make the run `late`. And any lead that was used up was put down to load.

**Fix.** Every host records its stalls. The verdict leaves out those of a host that only feeds the front, as long as the lead was never used up. If it was, the blame goes to a stall that ended as the front was late, and that explains at least half of the lead and the lateness together.

**Test.** `test_a_stall_that_outlasts_the_lead_is_named`, with a long stall and a brief one. `test_real_packets_go_on_while_every_other_host_stands_still` shows that a hidden stall is still no reason.
