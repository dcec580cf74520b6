# A takeover waited for slots that are slow to build

**Found by** a model, in a check of runs at their limits.

**How it showed.** In a sampled run on a large sky, a lost host's satellites were back after 1.3 to 2.7 s, for the promised 1.

**Cause.** A change holds from 1.25 times a slot's building ahead, so that no worker waits for it. The satellites' return had a limit on that, but their going down, which comes first, had none.

**Fix.** While a lost host is still in the routes, that time is at most 350 ms. If building takes longer, the workers wait. The first try went only by a host's own losses, and its test failed once at 1.07 s. By reading, a host that joins the decision before it has noticed the loss asks for the whole time, so a peer's word now counts too.

**Test.** `test_a_takeover_does_not_wait_for_slots_that_are_slow_to_build`.

**Cost.** In real time, packets are late for the rest of that building, where they were lost.
