# `status` and the view counted a down host's packets after the run was saved

**Found by** an independent check run by a model (its `history` part).

**How it showed.** h0 was cut off, and the run was stopped and saved on h1 and h2 with 90 real packets. The cut healed while h0 was still in the run. `status` had h0 down, but counted 2,142 packets, and more each time. The view dropped the result and went back to `running`.

**Cause.** Only h0 was left to ask. A host takes a down host's counts from the last report that it has of it, and its own is always fresh. The view followed any run that some host was in.

**Fix.** For each peer, a host keeps its own counts from when that peer was last in reach. If it is down, it gives those of the hosts that are up. The view does not follow a run again once it has shown how that ended.

**Limit.** A host takes a second to notice a cut, so its own account can include that much more than the others heard.

**Test.** `test_live_answers.py::test_a_host_that_goes_on_after_the_others_have_saved_the_run_changes_no_count` and `RunSnapshot.AHostThatIsDownCountsOnlyWhatItCouldTellThoseThatAreUp`.

**Cost.** The run's control thread copies one set of counts for each host at every step.
