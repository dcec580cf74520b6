# A sweep kept trying a host that was cut from its peers

**Found by** a model, in a check of sweeps.

**How it showed.** Of four hosts, one answered the client and no other host. With runs of three, none was done in 100 s. With runs of one, the next try of its run took 22 s.

**Cause.** The group was kept. And each try first searched all hosts for the one before, though that had never started.

**Fix.** [A host's trouble costs no try](../sweep-retries.md#hosts-that-are-up-and-take-no-run). A try that is known not to have started is forgotten. After Ctrl-C, a sweep waits 2 s for a start, and then leaves it to the hosts, which have been told to stop.

**Test.** `RunQueue.HostsThatAreSlowToFailRestLonger`, `test_an_interrupt_does_not_wait_for_hosts_that_cannot_reach_each_other`, and the tests of [a full disk](sweep-keeps-a-group-with-a-full-disk.md).

**Cost.** Each failed start still takes the 15 s for which hosts wait for each other. After Ctrl-C they may stay busy for the rest of that.
